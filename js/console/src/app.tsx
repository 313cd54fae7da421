import type { ComponentChildren } from "preact";
import { useErrorBoundary } from "preact/hooks";
import { Glyph, Icon, type Route, route, trouble, useCell } from "./from-app";
import { keyring } from "./keys/keyring";
import { StandingContext, useVerifiedStanding } from "./keys/standing";
import { client } from "./network";
import { Alerts } from "./parts/alerts";
import { Page } from "./parts/page";
import { MyKey } from "./views/my-key";
import { NetworkView } from "./views/network";
import { ProposalView } from "./views/proposal";
import { Proposals } from "./views/proposals";
import { Propose } from "./views/propose";
import { QueryView } from "./views/query";
import { Staff } from "./views/staff";
import { TableView } from "./views/table";
import { Tables } from "./views/tables";

const SECTIONS = [
  ["Tables", "M4 5h16v14H4zM4 10h16M10 10v9", ["", "table"]],
  ["SQL", "M5 7l5 5-5 5M13 17h6", ["sql"]],
  ["Proposals", "M4 13h16v7H4zM8 13V4h8v9M10 8.5l1.5 1.5L14 7", ["proposals", "proposal", "propose"]],
  ["Staff", "M12 4a4 4 0 1 0 0 8 4 4 0 0 0 0-8M4 21a8 6 0 0 1 16 0", ["staff"]],
  ["Network", "M3 12h4l3-7 4 14 3-7h4", ["network"]],
] as const;

export function App() {
  const [here, { chosen, unlocked }, standing] = [useCell(route), useCell(keyring), useVerifiedStanding()];
  const { member, isStaff, waiting = 0 } = standing.value ?? {};
  const view = here.path.split("/")[1] ?? "";
  const who =
    member === undefined ? `Key ${chosen?.slice(0, 8)}` : `${isStaff ? "Staff of member" : "Member"} ${member}`;
  return (
    <StandingContext.Provider value={standing}>
      <header class="top">
        <a class="brand" href="#/">
          <Icon name="checked" /> Troth <span class="quiet hex">{client.network.slice(0, 8)}</span>
        </a>
        <nav class="tabs" aria-label="Sections">
          {SECTIONS.map(([label, icon, views]) => (
            <a key={label} href={`#/${views[0]}`} aria-current={views.some((one) => one === view) && "page"}>
              <Glyph path={icon} />
              {label}
              {label === "Proposals" && waiting > 0 && (
                <span class="badge">
                  {waiting}
                  <span class="unseen"> waiting for you</span>
                </span>
              )}
            </a>
          ))}
        </nav>
        <a class={unlocked ? "button pill on" : "button pill"} href="#/key">
          {chosen ? `${who}${unlocked ? "" : ", locked"}` : "Your key"}
        </a>
      </header>
      <main>
        <Alerts />
        <Boundary key={here.path + (here.query.get("name") ?? "")}>{pick(here)}</Boundary>
      </main>
    </StandingContext.Provider>
  );
}

function pick(here: Route) {
  const [, name, argument = ""] = here.path.split("/");
  if (name === "") return <Tables />;
  if (name === "table") return <TableView here={here} />;
  if (name === "sql") return <QueryView here={here} />;
  if (name === "proposals") return <Proposals all={here.query.has("all")} />;
  if (name === "proposal") return <ProposalView id={argument} />;
  if (name === "propose") return <Propose kind={argument} />;
  if (name === "staff") return <Staff here={here} />;
  if (name === "network") return <NetworkView />;
  if (name === "key") return <MyKey />;
  return (
    <Page title="No such page" back={["#/", "Tables"]}>
      <p>This link leads nowhere in the console. It may have been cut short.</p>
    </Page>
  );
}

function Boundary({ children }: { children: ComponentChildren }) {
  const [error] = useErrorBoundary();
  if (!error) return children;
  return (
    <Page title="This page cannot be shown">
      <p>{trouble(error)}</p>
    </Page>
  );
}
