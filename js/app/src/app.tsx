import type { ComponentChildren } from "preact";
import { useErrorBoundary, useLayoutEffect } from "preact/hooks";
import { useCell } from "./cell";
import { followed } from "./following";
import { parseNumber } from "./money";
import { DemoPanel } from "./parts/demo-panel";
import { Icon } from "./parts/icon";
import { Notices } from "./parts/notices";
import { Page } from "./parts/page";
import { place, scrollToPlace } from "./place";
import { href, type Route, route } from "./route";
import { isPending, isRefused } from "./staff/outbox";
import { kept } from "./staff/store";
import { hasFailedToStart, invitationIn, trusted } from "./trust";
import { Charities, Charity, Funds } from "./views/browse";
import { FundView } from "./views/fund";
import { Gifts } from "./views/gifts";
import { EntryHistory, FundHistory } from "./views/history";
import { LazyNews, LazyStaffView, LazySummary } from "./views/lazy";
import { Invited, NetworkView, Welcome } from "./views/network";
import { trouble } from "./words";

/** `problem` is why the app could not start with a network. */
export function App({ problem }: { problem?: unknown }) {
  const here = useCell(route);
  const invitation = invitationIn(here);
  // Fund 7 of one network is not fund 7 of another, so a stranger's link shows nothing of the ledger.
  const isForeign = invitation && invitation.id !== trusted?.phone.network;
  const view = href(here, { network: "", from: "" });
  useLayoutEffect(() => void (invitation && !isForeign && location.replace(view)), [here]);
  const follows = useCell(followed).length > 0;
  const shown = useCell(place);
  useLayoutEffect(() => scrollToPlace(shown), [shown]);

  return (
    <>
      <header class="top">
        <a class="brand" href="#/">
          <Icon name="hand" /> Openhand
        </a>
        {trusted && <DemoPanel />}
      </header>
      <main>
        {trusted && <Notices />}
        <Boundary key={isForeign ? invitation.id + invitation.from : here.path}>
          {hasFailedToStart ? (
            <Page title="Openhand could not start">
              <p class="problem">{trouble(problem)}</p>
              <button type="button" class="primary" onClick={() => location.reload()}>
                Try again
              </button>
            </Page>
          ) : isForeign ? (
            <Invited invitation={invitation} view={view} />
          ) : trusted ? (
            pick(here)
          ) : (
            <Welcome problem={problem} />
          )}
        </Boundary>
        {follows && (
          <div aria-live="polite" class="newsstand">
            <LazyNews />
          </div>
        )}
      </main>
      {trusted && <Tabs path={here.path} />}
    </>
  );
}

export function Loading() {
  return (
    <p class="loading" role="status">
      <b>Openhand</b> Loading the checker…
    </p>
  );
}

function pick({ path, query }: Route) {
  const [, name, argument = ""] = path.split("/");
  const id = parseNumber(argument);
  if (name === "") return <Funds />;
  if (name === "charities") return <Charities />;
  if (name === "gifts") return <Gifts />;
  if (name === "staff") return <LazyStaffView />;
  if (name === "network") return <NetworkView />;
  // Both go into a command that the charity runs, so they may be nothing but hex digits.
  const proof = query.get("proof") ?? "";
  if (name === "authorise" && /^[0-9a-f]{64}$/.test(argument) && /^[0-9a-f]{128}$/.test(proof)) {
    return <LazyStaffView request={{ publicKey: argument, proof, charity: parseNumber(query.get("charity") ?? "") }} />;
  }
  if (id !== undefined) {
    if (name === "charity") return <Charity charity={id} />;
    if (name === "fund") return <FundView id={id} />;
    if (name === "fund-summary") return <LazySummary of="fund" id={id} />;
    if (name === "charity-summary") return <LazySummary of="charity" id={id} />;
    if (name === "fund-history") return <FundHistory id={id} />;
    if (name === "entry") return <EntryHistory id={id} />;
  }
  return (
    <Page title="No such page" back={["#/", "Funds"]}>
      <p>This link leads nowhere in Openhand. It may have been cut short.</p>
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

function Tabs({ path }: { path: string }) {
  const current =
    { gifts: "gifts", staff: "staff", authorise: "staff", network: "network" }[path.split("/")[1] ?? ""] ?? "";
  const tabs = [
    ["", "Funds", "funds"],
    ["gifts", "My gifts", "heart"],
    ["staff", "Staff", "pen"],
    ["network", "Network", "shield"],
  ] as const;
  return (
    <nav class="tabs" aria-label="Sections">
      {tabs.map(([name, label, icon]) => (
        <a key={name} href={`#/${name}`} aria-current={name === current && "page"}>
          <Icon name={icon} />
          {label}
          {name === "staff" && <UnsavedBadge />}
        </a>
      ))}
    </nav>
  );
}

/** Counts the entries that are not in the ledger, so that it disappears only when all are saved or dismissed. */
function UnsavedBadge() {
  const slips = useCell(kept)?.slips ?? [];
  const refused = slips.filter(isRefused).length;
  const unsaved = refused + slips.filter(isPending).length;
  if (!unsaved) return null;
  return (
    <span class={refused ? "badge bad" : "badge"}>
      {unsaved}
      <span class="unseen">{refused ? " not saved" : " pending"}</span>
    </span>
  );
}
