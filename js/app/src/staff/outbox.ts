// Takes each slip from draft to a proven ending.
//
//     draft ──sign──▶ signed ──receipt──▶ saved or refused
//       ▲───proven expired──┘
//
// Only bytes that were read back from the store are sent, and a slip holds one signature at a time. So however many
// tabs, reloads and lost replies there are, at most one of its transactions can ever be included.

import { type Sql, sql, TrothError } from "troth";
import { Cell } from "../cell";
import type { AskAsOf } from "../checked";
import { type Entry, grantOf, insertion, payeeInsertion } from "../ledger";
import { witness } from "../lies";
import { soleReversal } from "../reversals";
import { trusted } from "../trust";
import { spelling } from "./payee-names";
import { kept, moveSlip, type Progress, read, type Slip } from "./store";

const RETRY_MS = 5_000;

/** The slip whose try has failed, and why. Later ones only wait their turn. */
export const hindrance = new Cell<{ slip?: Slip; error: unknown } | undefined>(undefined);
export const isPending = ({ progress }: Slip) => progress.status === "draft" || progress.status === "signed";
export const isSaved = ({ progress }: Slip) => progress.status === "saved";
export const isRefused = ({ progress }: Slip) => progress.status === "refused";

let sending = false;

export function startSending() {
  addEventListener("online", send);
  setInterval(() => (kept.value?.slips.some(isPending) ?? true) && send(), RETRY_MS);
  send();
}

/** One at a time and in order, since a payment may need the donation before it. */
export async function send() {
  if (sending) return;
  sending = true;
  let slip = kept.value?.slips.find(isPending);
  try {
    for (;;) {
      slip = (await read()).slips.find(isPending);
      if (!slip) break;
      await moveSlip(slip, await advance(slip));
      hindrance.set(undefined);
    }
  } catch (error) {
    hindrance.set({ slip, error });
  } finally {
    sending = false;
  }
}

async function advance({ key, entry, newPayee, progress }: Slip): Promise<Progress> {
  const { phone } = trusted;
  if (progress.status !== "signed") {
    // Servers give a revoked key no receipt, so its slips would expire and be signed again for ever.
    const ask = async <Row>(statement: (asOf: Sql) => Sql) => (await witness(phone.query<Row>(statement(sql``)))).rows;
    const grant = await grantOf(ask, key.publicKey);
    if (grant?.revoked)
      return {
        status: "refused",
        reason: `charity ${grant.charity} has revoked this phone's key`,
        code: "key_revoked",
      };
    const payee = newPayee ? payeeInsertion(entry, await nameInLedger(ask, entry, newPayee)) : [];
    const statements = [insertion(entry), ...soleReversal(entry), ...payee];
    try {
      return { status: "signed", signed: await witness(phone.sign(key, statements)) };
    } catch (error) {
      // Trying again cannot help, and would hold up every later slip.
      if (!(error instanceof TrothError && error.kind === "invalid")) throw error;
      return { status: "refused", reason: error.message, byPhone: true };
    }
  }
  const outcome = await witness(phone.submit(progress.signed));
  switch (outcome.status) {
    case "committed":
      return { status: "saved", height: outcome.height };
    case "aborted":
    case "rejected":
      return { status: "refused", reason: outcome.reason, code: outcome.code, constraint: outcome.constraint };
    case "expired":
      return { status: "draft" };
    case "unknown":
      throw outcome.error;
  }
}

/** Another phone may have recorded the same new payee meanwhile, with other capitals or spaces. */
async function nameInLedger(ask: AskAsOf, { charity, party }: Entry, typed: string) {
  const [known] = await ask<{ name: string }>(
    () => sql`SELECT name FROM payees WHERE charity = ${charity} AND id = ${party}`,
  );
  return known && spelling(known.name) === spelling(typed) ? known.name : typed;
}
