import { useState } from "preact/hooks";
import { useCell } from "../cell";
import type { Fund } from "../ledger";
import { grouped } from "../money";
import { hindrance, isPending } from "../staff/outbox";
import { discardSlip, kept, type Slip } from "../staff/store";
import { day, trouble } from "../words";
import { useAction } from "./form";
import { FundLabel } from "./fund-label";
import { EntryLine } from "./statement";

const SAVED_SHOWN = 20;

/** What this phone has recorded, newest first. Only saved slips are ever folded away. */
export function Slips({ funds }: { funds: Fund[] }) {
  const [slips, [limit, setLimit]] = [useCell(kept)?.slips.toReversed() ?? [], useState(SAVED_SHOWN)];
  const shown = slips.filter((slip, n) => n < limit || slip.progress.status !== "saved" || slip.isUnwanted);
  const fundOf = ({ entry: { fund, charity } }: Slip) =>
    funds.find(({ id }) => id === fund) ?? { id: fund, charity, name: "" };
  return (
    <section hidden={!slips.length}>
      <h2>Recorded on this phone</h2>
      <ul class="card rows slips" aria-live="polite">
        {shown.map((slip) => (
          <li key={slip.number}>
            <div class="line">
              <EntryLine entry={slip.entry} />
            </div>
            <p class="quiet small">{day(slip.entry.at)}</p>
            <FundLabel fund={fundOf(slip)} />
            <Status slip={slip} />
          </li>
        ))}
      </ul>
      {shown.length < slips.length && (
        <button type="button" class="wide" onClick={() => setLimit(2 * limit)}>
          Show more
        </button>
      )}
    </section>
  );
}

function Status({ slip }: { slip: Slip }) {
  const [{ progress }, stuck, { run, problem }] = [slip, useCell(hindrance), useAction()];
  const forget = (label: string) => (
    <button type="button" class="link" onClick={() => run(() => discardSlip(slip))}>
      {label}
    </button>
  );
  return (
    <div class="status small">
      <b class={`tag ${isPending(slip) ? "pending" : progress.status}`}>
        {{ draft: "Pending", signed: "Pending", saved: "Saved", refused: "Refused" }[progress.status]}
      </b>{" "}
      <span>
        {progress.status === "draft" && (
          <>Kept on this phone, to be signed and sent once a server answers. {forget("Discard")}</>
        )}
        {progress.status === "signed" && "Signed, and waiting for proof that it is saved. Do not record it again."}
        {isPending(slip) && stuck?.slip?.number === slip.number && ` ${trouble(stuck.error)}`}
        {progress.status === "saved" && (
          <>
            Proven to be in block {grouped(progress.height)}. <a href={`#/entry/${slip.entry.id}`}>See it</a>
          </>
        )}
        {progress.status === "refused" && (
          <>
            {progress.constraint === "solvent" && "The fund cannot pay out more than it has received. "}
            Nothing was recorded. {progress.byPhone ? "This phone could not sign it" : "The proven reason"}:{" "}
            <bdi>{progress.reason}</bdi>. {forget("Dismiss")}
          </>
        )}
      </span>
      {slip.isUnwanted && (
        <p class="problem" role="alert">
          It was too late to discard this, because it had just been signed.{" "}
          {progress.status === "saved" ? "It is in the ledger." : "It may still reach the ledger."}
        </p>
      )}
      {problem}
    </div>
  );
}
