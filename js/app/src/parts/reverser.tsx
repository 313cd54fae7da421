import { useState } from "preact/hooks";
import { sql } from "troth";
import { useCell } from "../cell";
import { usePresent } from "../checked";
import { isErased } from "../erasure";
import { type Entry, entryColumns } from "../ledger";
import { money } from "../money";
import { namedId } from "../reversals";
import { reversalOf } from "../staff/entry";
import { isRefused, send } from "../staff/outbox";
import { addSlip, kept } from "../staff/store";
import { day } from "../words";
import { useAction } from "./form";
import { Sheet } from "./sheet";

/** Lets the staff of an entry's charity reverse it. Nobody else sees it. */
export function Reverser({ entry, isInList }: { entry: Entry; isInList?: boolean }) {
  const { staff, slips = [] } = useCell(kept) ?? {};
  // Its id is drawn when the sheet opens, so a second tap stores nothing more.
  const [reversal, setReversal] = useState<Entry>();
  const { run, busy, problem } = useAction();
  if (staff?.grant?.revoked !== false || staff.grant.charity !== entry.charity) return null;
  if (slips.some((slip) => slip.entry.amount < 0n && namedId(slip.entry) === entry.id && !isRefused(slip))) {
    return isInList ? null : <a href="#/staff">This phone has recorded a reversal of it</a>;
  }

  const record = async (reversal: Entry) => {
    await addSlip(staff.key, { entry: reversal });
    setReversal(undefined);
    send();
    location.hash = "#/staff";
  };
  return (
    <>
      <button type="button" class={isInList ? "pill" : "wide"} onClick={() => setReversal(reversalOf(entry))}>
        {isInList ? "Reverse" : `Reverse this ${entry.kind}`}
      </button>
      {reversal && (
        <Sheet title={`Reverse this ${entry.kind}?`} onClose={() => setReversal(undefined)}>
          <div class="stack">
            <p class="figure">{money(entry.amount)}</p>
            <p>
              A new entry, dated {day(reversal.at)}, will cancel it. To correct a mistake, record the right {entry.kind}{" "}
              too.
            </p>
            {entry.reverses === undefined && <UnclearReversal entry={entry} />}
            {problem}
            <button type="button" class="primary" aria-disabled={busy} onClick={() => run(() => record(reversal))}>
              Record the reversal
            </button>
            <p class="caption quiet small">Both entries stay public, and a reversal cannot be undone.</p>
          </div>
        </Sheet>
      )}
    </>
  );
}

/** Without closed books only its memo says which entry a reversal cancels, and that may have been erased. */
function UnclearReversal({ entry: { id, fund, kind, amount, at } }: { entry: Entry }) {
  const alike = sql`fund = ${fund} AND kind = ${kind} AND amount = ${-amount} AND at >= ${at}`;
  const { answer } = usePresent(
    (ask) => ask<Entry>(() => sql`SELECT ${entryColumns()} FROM entries WHERE ${alike}`),
    `${id}`,
  );
  const unclear = answer?.value.find(({ memo, reverses }) => reverses === undefined && isErased(memo));
  return unclear ? (
    <p class="notice" role="alert">
      <span>
        <b>It may have been reversed already.</b> <a href={`#/entry/${unclear.id}`}>A reversal of this amount</a> no
        longer says which entry it cancels, since its memo was erased.
      </span>
    </p>
  ) : null;
}
