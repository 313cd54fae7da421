// Sending a write. The client keeps it until its outcome is proven, so one that ends as unknown is never just dropped.

import type { Key, Outcome, Signed, Sql } from "troth";
import { Cell, trouble } from "./from-app";
import { usable } from "./keys/keyring";
import { client, noteFailures } from "./network";
import { askAgain } from "./verified";

/** The writes that were sent from this browser, and whose outcome is not known. */
export const unsettled = new Cell<Signed[]>([]);

export class UnknownOutcome extends Error {}

let writesUnderWay = 0;
addEventListener("beforeunload", (event) => writesUnderWay > 0 && event.preventDefault());

export function findUnsettled() {
  // A storage that cannot be read fails every query too, with its reason.
  client.outstanding().then(
    (found) => unsettled.set(found),
    () => {},
  );
}

/** It throws unless the write is proven to have committed. */
export const write = (key: Key, statement: Sql) => committed(() => client.write(usable(key), statement));
export const settle = (signed: Signed) => committed(() => client.submit(signed));

async function committed(send: () => Promise<Outcome>) {
  writesUnderWay++;
  try {
    const outcome = await send();
    noteFailures(outcome.status === "unknown" ? outcome.error : outcome.warrant);
    if (outcome.status === "committed") return outcome;
    if (outcome.status === "expired") throw new Error("no block took it in time, so nothing has changed. Try again");
    if (outcome.status !== "unknown") throw new Error(`the ledger refused it: ${outcome.reason}`);
    // This stays beside its button after the outcome is found, so it gives no advice of its own.
    throw new UnknownOutcome(
      `its outcome was not proven in time. The notice at the top of the page says what to do. ${trouble(outcome.error)}`,
    );
  } catch (error) {
    noteFailures(error);
    throw error;
  } finally {
    writesUnderWay--;
    findUnsettled();
    askAgain();
  }
}
