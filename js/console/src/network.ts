// The network of the `network.json` beside the page. Whoever could replace that file could replace the verifier too.

import { connect, type Failure, type Phone, TrothError } from "troth";
import { Cell } from "./from-app";

/** A laptop can bear more proof than a phone, and auditors' questions need it. */
const PROOF_BYTES_MAX = 64 << 20;

/** No view is drawn before it is set. */
export let client: Phone;
let file: string;

/** The last lie of each server that told one. They stay until they are dismissed. */
export const lies = new Cell<Failure[]>([]);

/** Set once the servers are proven to have signed two histories. The client then accepts nothing more. */
export const fork = new Cell<TrothError | undefined>(undefined);

export async function start() {
  const response = await fetch("network.json", { cache: "no-cache" }).catch(() => undefined);
  if (!response?.ok) throw new Error("there is no network.json beside this page");
  file = await response.text();
  await reconnect();
}

async function reconnect() {
  client = await connect(file, { maxProofBytes: PROOF_BYTES_MAX });
}

/** Takes a warrant, a page, or whatever was thrown, so that no lie is caught in silence. */
export function noteFailures(ending: unknown) {
  if (ending instanceof TrothError && ending.kind === "fork") fork.set(ending);
  // The verifier's worker has failed. If this fails too, so does the next request, which tries it again.
  if (ending instanceof TrothError && ending.kind === "unsupported") reconnect().catch(() => {});
  const { failures = [] } = (ending ?? {}) as { failures?: Failure[] };
  for (const lie of failures.filter(({ lied }) => lied)) {
    lies.set([...lies.value.filter(({ server }) => server !== lie.server), lie]);
  }
}
