import type { ComponentChildren } from "preact";
import { useEffect, useState } from "preact/hooks";
import { useCell } from "../cell";
import { download } from "../download";
import { draftOf } from "../draft";
import { Field, Form, useAction } from "../parts/form";
import { Icon } from "../parts/icon";
import { Page } from "../parts/page";
import { Shareable } from "../parts/share";
import { Sheet } from "../parts/sheet";
import { readQr } from "../qr";
import { href, parseRoute } from "../route";
import { isPending } from "../staff/outbox";
import { read } from "../staff/store";
import {
  fromFile,
  fromInvitation,
  type Invitation,
  invitationIn,
  isWhole,
  moved,
  type Network,
  trust,
  trusted,
} from "../trust";
import { count, spaced, trouble } from "../words";

export function Welcome({ problem }: { problem?: unknown }) {
  return (
    <Page title="Accounts that your phone checks">
      <p>
        Relief charities record what their funds receive and pay in one shared ledger. This app takes no server's word
        for it: each answer comes with a proof, which is checked here.
      </p>
      {!!problem && <p class="problem">{trouble(problem)}</p>}
      <h2>Which network?</h2>
      <p class="quiet">It needs the network's link, QR code or file, once. Get it from someone you trust.</p>
      <Chooser />
    </Page>
  );
}

export function NetworkView() {
  const save = () => download("network.json", new Blob([trusted.text], { type: "application/json" }));
  const offered = useCell(moved);
  const decline = (
    <button type="button" class="primary" onClick={() => moved.set(undefined)}>
      Keep my addresses
    </button>
  );
  if (offered) {
    return (
      <Page title="Have the servers moved?">
        <Offer network={offered} view="#/network" decline={decline} />
      </Page>
    );
  }
  return (
    <Page title="Network">
      <p class="quiet">This phone accepts only what this network's servers have signed together.</p>
      <div class="card stack">
        <Identity network={trusted} />
        <button type="button" onClick={save}>
          Save its file
        </button>
      </div>
      <h2>Set up another phone</h2>
      <div class="card">
        <Shareable view={parseRoute("#/")} />
      </div>
      <h2>Change network</h2>
      <Chooser />
    </Page>
  );
}

/** A phone that has no network yet then takes the one beside the app. */
function startAnew() {
  history.replaceState(null, "", "#/");
  location.reload();
}

/** Where a link to a network that this phone does not trust leads. */
export function Invited({ invitation, view }: { invitation: Invitation; view: string }) {
  const [{ run, busy, problem }, [network, setNetwork]] = [useAction(), useState<Network>()];
  useEffect(() => void run(() => fromInvitation(invitation).then(setNetwork)), []);
  const decline = trusted ? (
    <a class="button primary" href="#/">
      Keep my network
    </a>
  ) : (
    <button type="button" onClick={startAnew}>
      Not now
    </button>
  );
  const title = trusted ? "This link is for another network" : "Trust this network?";
  return (
    <Page title={isWhole(invitation) ? title : "This link is damaged"}>
      {busy && <p role="status">Fetching the network's file…</p>}
      {problem}
      {network ? <Offer network={network} view={view} decline={decline} /> : !busy && decline}
    </Page>
  );
}

function Offer({ network, view, decline }: { network: Network; view: string; decline?: ComponentChildren }) {
  const { run, problem } = useAction();
  const isSame = network.phone.network === trusted?.phone.network;
  const usual = trusted ? undefined : network.insteadOf;
  const [stranded, setStranded] = useState(0);
  async function accept() {
    const pending = trusted && !isSame ? (await read()).slips.filter(isPending).length : 0;
    if (pending > stranded) setStranded(pending);
    else trust(network, view);
  }
  const label = isSame ? "Use these addresses" : trusted ? "Replace my network" : "Trust this network";
  return (
    <div class="stack">
      {usual && (
        <p class="notice bad">
          <Icon name="warning" />
          <span>
            This is not the network that this app comes with, which is <code>{spaced(usual.slice(0, 16))}…</code>
          </span>
        </p>
      )}
      {trusted && !isSame && (
        <p class="notice">
          <Icon name="warning" />
          <span>
            This phone trusts the network <code>{spaced(trusted.phone.network.slice(0, 16))}…</code> and would stop
            doing so.
          </span>
        </p>
      )}
      <p>
        {isSame
          ? "This is the network that this phone already trusts. Only its servers' addresses would change. Whoever runs them sees what you ask, and can withhold answers."
          : "Anyone can found a network and fill it with made-up figures. Compare this id with the one that your charity publishes."}
      </p>
      <div class="card">
        <Identity network={network} />
      </div>
      {stranded > 0 && (
        <p class="notice bad" role="alert">
          <Icon name="warning" />
          <span>
            This phone has {count(stranded, "pending entry", "pending entries")}. It sends nothing to a network that it
            has left, until it comes back. Leave all the same?
          </span>
        </p>
      )}
      <button type="button" class={trusted || usual ? "" : "primary"} onClick={() => run(accept)}>
        {stranded ? "Leave all the same" : label}
      </button>
      {decline}
      {problem}
    </div>
  );
}

function Identity({ network: { phone, from } }: { network: Network }) {
  return (
    <div>
      <p class="quiet small">Network id</p>
      <p class="hex">{spaced(phone.network)}</p>
      <p class="quiet small">
        {count(phone.servers.length, "server")}, from {from ?? "a file"}
      </p>
      <p class="quiet small">At {phone.servers.join(", ")}</p>
    </div>
  );
}

function Chooser() {
  const [{ run, problem }, [offer, setOffer]] = [useAction(), useState<{ network: Network; view: string }>()];

  async function follow(link: string) {
    const linked = parseRoute(link.replace(/^[^#]*/, ""));
    const invitation = invitationIn(linked, link);
    if (!invitation) throw new Error("that is not a link to an Openhand network");
    setOffer({ network: await fromInvitation(invitation), view: href(linked, { network: "", from: "" }) });
  }
  const picker = (label: string, accept: string, use: (file: File) => Promise<void>) => (
    <label class="button">
      {label}
      <input
        class="unseen"
        type="file"
        accept={accept}
        onChange={({ currentTarget: input }) => {
          const file = input.files?.[0];
          if (file) run(() => use(file).finally(() => (input.value = "")));
        }}
      />
    </label>
  );
  return (
    <div class="card stack">
      <Form class="inline" draft={draftOf("link")} onSubmit={({ link = "" }) => follow(link)}>
        <Field label="Paste a link" name="link" type="url" required />
        <button type="submit">Open</button>
      </Form>
      {picker("Photograph a QR code", "image/*", async (photo) => follow(await readQr(photo)))}
      {picker("Choose a network file", ".json", async (file) =>
        setOffer({ network: await fromFile(file), view: "#/" }),
      )}
      {problem}
      {offer && (
        <Sheet title="Trust this network?" onClose={() => setOffer(undefined)}>
          <Offer {...offer} />
        </Sheet>
      )}
    </div>
  );
}
