// The phone's copies of the ledger's texts, with which it records offline. Each is dropped once its original is erased.

import { sql } from "troth";
import { type Ask, atOneHeight, epoch, isIdle } from "../checked";
import { VERSIONS_PER_BLOCK } from "../cutoffs";
import { erasureCount, hasMarks, isErased, markOf, type Text } from "../erasure";
import { fundsOf, grantOf, inBatches } from "../ledger";
import { type Choices, choicesOf, payeeNames } from "../names";
import { entryDraft, paidTo } from "./entry";
import { isRefused, isSaved } from "./outbox";
import { called } from "./payee-names";
import { changeSlips, changeStaff, kept, knownPayees, moveSlip, read, type Slip, type Staff } from "./store";

const CHECK_MS = 30_000;

/** Renews the funds and names that `staff` has, and drops what was erased from its slips. It cannot begin a question. */
export async function renewCopies(ask: Ask, staff: Staff, isGranted: boolean) {
  const erasures = await erasureCount(ask);
  const [funds, choices] = await Promise.all([
    isGranted ? fundsOf(ask, staff.charity) : [],
    isGranted ? choicesOf(ask, staff.charity, knownPayees(staff, erasures)) : undefined,
    dropFromSlips(ask, erasures),
  ]);
  await dropFromUnsent(staff, choices);
  return { funds, choices, erasures };
}

/** The staff's page renews the copies while it is open. This does so on any other page, but only after an erasure. */
export function watchForErasures() {
  async function check() {
    if (document.hidden || isIdle() || !(await hasMarks())) return;
    const { staff, slips } = await read();
    if (!staff) return;
    const ask = atOneHeight([], { cached: false });
    const grant = await grantOf(ask, staff.key.publicKey);
    const erasures = await erasureCount(ask);
    if ((staff.erasures ?? 0n) === erasures && !unchecked(slips, erasures).length) return;
    const copies = await renewCopies(ask, staff, !!grant);
    await changeStaff((old) => (old?.key.publicKey === staff.key.publicKey ? { ...old, ...copies } : undefined));
  }
  // After a failure, the next check tries again.
  const tryToCheck = () => void check().catch(() => {});
  epoch.addEventListener("change", tryToCheck);
  setInterval(tryToCheck, CHECK_MS);
  tryToCheck();
}

/** A slip that is not saved holds the only copy of its text. */
const unchecked = (slips: Slip[], erasures: bigint) =>
  slips.filter((slip) => isSaved(slip) && (slip.erasures ?? 0n) !== erasures);

async function dropFromSlips(ask: Ask, erasures: bigint) {
  const lastBlock = (await ask.lastVersion()) / VERSIONS_PER_BLOCK;
  const slips = unchecked(kept.value?.slips ?? [], erasures).filter(
    ({ progress }) => progress.status === "saved" && progress.height <= lastBlock,
  );
  if (!slips.length) return;
  const [memos, erasedPayees] = await Promise.all([memosAsRecorded(ask, slips), withErasedPayee(ask, slips)]);
  await changeSlips(slips, (slip) => {
    const memo = memos.get(slip.number);
    const entry = isErased(memo) ? { ...slip.entry, memo } : slip.entry;
    return { ...slip, entry, newPayee: erasedPayees.has(slip.number) ? undefined : slip.newPayee, erasures };
  });
}

/** By the slip's number. Its entry may have been changed or deleted since. */
async function memosAsRecorded(ask: Ask, slips: Slip[]): Promise<Map<number, Text | undefined>> {
  const ids = slips.filter(({ entry }) => entry.memo && !isErased(entry.memo)).map(({ entry }) => entry.id);
  const rows = await inBatches(ids, (list) =>
    ask.history<{ id: bigint; height: bigint; memo: Text }>(
      () => sql`
      SELECT id, height(_since) AS height, memo${markOf("memo")} FROM entries FOR SYSTEM_TIME ALL
      WHERE id IN (${list}) ORDER BY _since DESC`,
    ),
  );
  const memos = new Map(rows.map(({ id, height, memo }) => [`${id} ${height}`, memo]));
  const memoOf = ({ entry, progress }: Slip) =>
    progress.status === "saved" ? memos.get(`${entry.id} ${progress.height}`) : undefined;
  return new Map(slips.map((slip) => [slip.number, memoOf(slip)]));
}

/** The numbers of the slips that named a payee whose name is now erased. The phone may have had another charity then. */
async function withErasedPayee(ask: Ask, slips: Slip[]): Promise<Set<number>> {
  const [naming, found] = [slips.filter(({ newPayee }) => newPayee), new Set<number>()];
  for (const charity of new Set(naming.map(({ entry }) => entry.charity))) {
    const own = naming.filter(({ entry }) => entry.charity === charity);
    const parties = own.map(({ entry }) => entry.party);
    const names = await payeeNames(ask, charity, parties);
    for (const { number, entry } of own) if (isErased(names.get(entry.party))) found.add(number);
  }
  return found;
}

/** A payment to such a payee that is not signed yet gets the number, or it would publish the name again as a new payee's. */
async function dropFromUnsent({ charity, choices: before }: Staff, now?: Choices) {
  function erasedPayee(text = "") {
    const [meant, another] = called(text, before?.payees ?? []);
    return another ? undefined : now?.payees.find(({ id, name }) => id === meant?.id && isErased(name));
  }
  const draft = entryDraft("payment");
  const typed = erasedPayee(draft.value?.party);
  if (typed) {
    draft.set({ ...draft.value, party: `${typed.id}` });
    draft.dispatchEvent(new Event("taken"));
  }
  for (const slip of kept.value?.slips ?? []) {
    const { entry, progress, newPayee, namesakes } = slip;
    const payee = progress.status === "draft" || isRefused(slip) ? erasedPayee(newPayee) : undefined;
    if (payee && entry.charity === charity && !namesakes?.includes(payee.id))
      await moveSlip(slip, { progress, ...paidTo(entry, payee) });
  }
}
