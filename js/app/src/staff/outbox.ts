// Takes each slip from draft to a proven ending.
//
//     draft ──sign──▶ signed ──receipt──▶ saved or refused
//       ▲─expired, overtaken┘
//
// Only bytes that were read back from the store are sent, and a slip holds one signature at a time. So however many
// tabs, reloads and lost replies there are, at most one of its transactions can ever be included.

import { type Signed, type Sql, sql, TrothError } from "troth";
import { Cell } from "../cell";
import { erasureCount, readingMarks } from "../erasure";
import { type Entry, grantOf, insertion, payeeInsertion } from "../ledger";
import { witness } from "../lies";
import { presentPayees } from "../names";
import { completeReversal, soleReversal } from "../reversals";
import { trusted } from "../trust";
import { called, newPayeeId } from "./payee-names";
import { kept, knownPayees, type Move, moveSlip, type Progress, read, type Slip, type Staff } from "./store";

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
      const { staff, slips } = await read();
      slip = slips.find(isPending);
      if (!slip) break;
      const { progress } = slip;
      await moveSlip(
        slip,
        progress.status === "signed" ? { progress: await submit(slip, progress.signed) } : await sign(slip, staff),
      );
      hindrance.set(undefined);
    }
  } catch (error) {
    hindrance.set({ slip, error });
  } finally {
    sending = false;
  }
}

const ask = async <Row>(statement: (asOf: Sql) => Sql) =>
  (await readingMarks(() => witness(trusted.phone.query<Row>(statement(sql``), { cached: false })))).rows;

async function sign(slip: Slip, staff?: Staff): Promise<Move> {
  // Servers give a revoked key no receipt, so its slips would expire and be signed again for ever.
  const grant = await grantOf(ask, slip.key.publicKey);
  if (grant?.revoked) {
    const reason = `charity ${grant.charity} has revoked this phone's key`;
    return { progress: { status: "refused", reason, code: "key_revoked" } };
  }
  try {
    const completed = slip.entry.amount < 0n ? await completeReversal(ask, slip.entry) : slip.entry;
    if (!completed) {
      const reason = "the ledger no longer has that entry as this phone knew it";
      return { progress: { status: "refused", reason, code: "entry_changed", byPhone: true } };
    }
    const paid = await withPayee({ ...slip, entry: completed }, staff);
    if (!paid) {
      const reason = "several payees of the charity now have that name";
      return { progress: { status: "refused", reason, code: "payee_unclear", byPhone: true } };
    }
    const { entry, naming } = paid;
    const statements = [insertion(entry), ...soleReversal(entry), ...naming];
    return { entry, progress: { status: "signed", signed: await witness(trusted.phone.sign(slip.key, statements)) } };
  } catch (error) {
    // Trying again cannot help, and would hold up every later slip.
    if (!(error instanceof TrothError && error.kind === "invalid")) throw error;
    return { progress: { status: "refused", reason: error.message, byPhone: true } };
  }
}

/**
 * A payee that was new when it was typed may since have been named by another phone, or by the charity's manager.
 * It gives nothing if several have been, since only staff can tell which they meant.
 */
async function withPayee(
  { entry, newPayee, namesakes }: Slip,
  staff?: Staff,
): Promise<{ entry: Entry; naming: Sql[] } | undefined> {
  if (!newPayee) return { entry, naming: [] };
  const { charity } = entry;
  // The count comes first, so that a payee who is missing from the list is also missing from it.
  const [all] = await ask<{ count: bigint }>(
    () => sql`SELECT count(*) AS count FROM payees WHERE charity = ${charity}`,
  );
  const payees = await presentPayees(
    ask,
    charity,
    staff?.charity === charity ? knownPayees(staff, await erasureCount(ask)) : [],
  );
  const [known, another] = called(
    newPayee,
    payees.filter(({ id }) => !namesakes?.includes(id)),
  );
  if (another) return undefined;
  const paid = { ...entry, party: known?.id ?? newPayeeId(charity) };
  return { entry: paid, naming: known ? [] : payeeInsertion(paid, newPayee, all?.count ?? 0n) };
}

async function submit({ entry }: Slip, signed: Signed): Promise<Progress> {
  const outcome = await witness(trusted.phone.submit(signed));
  switch (outcome.status) {
    case "committed":
      return { status: "saved", height: outcome.height };
    case "aborted":
    case "rejected":
      // After a lost race the next signature goes by what has won. A reversal's guard fails for good, unlike a payee's.
      if (outcome.code === "guard_failed" ? entry.amount > 0n : outcome.status === "aborted")
        return { status: "draft" };
      return { status: "refused", reason: outcome.reason, code: outcome.code, constraint: outcome.constraint };
    case "expired":
      return { status: "draft" };
    case "unknown":
      throw outcome.error;
  }
}
