import { useState } from "preact/hooks";
import { useCell } from "../cell";
import { isErased } from "../erasure";
import type { Entry } from "../ledger";
import { estimatedTime } from "../ledger-time";
import { grouped, money } from "../money";
import type { Name } from "../names";
import { hindrance, isPending, isSaved, send } from "../staff/outbox";
import { payeesOf } from "../staff/party";
import { isUnaffordable, refusalOf } from "../staff/refusal";
import { discardSlip, kept, resendSlip, restoreSlip, type Slip, type Staff } from "../staff/store";
import { day, trouble } from "../words";
import { useAction } from "./form";
import { FundLabel } from "./fund-label";
import { amend } from "./recorder";
import { Reverser } from "./reverser";
import { EntryLine } from "./statement";
import { Undo } from "./undo";

const SAVED_SHOWN = 20;

/** What the ledger now holds for each saved entry that was asked about, by id. A deleted entry is `null`. */
export type Present = Map<bigint, Entry | null>;

/** The slips to show, newest first. Only saved slips are ever folded away. */
export function useShownSlips() {
  const slips = useCell(kept)?.slips.toReversed() ?? [];
  const [limit, setLimit] = useState(SAVED_SHOWN);
  const shown = slips.filter((slip, n) => n < limit || !isSaved(slip) || slip.isUnwanted);
  return { shown, showMore: shown.length < slips.length ? () => setLimit(2 * limit) : undefined };
}

interface Props {
  shown: Slip[];
  showMore?(): void;
  staff: Staff;
  present?: Present;
  /** By the id of the saved entry that each cancels. */
  reversals?: Map<bigint, Entry[]>;
  /** Of each fund that could not afford one of the slips. */
  balances?: Map<bigint, bigint>;
}

/** What this phone has recorded. A saved entry is shown as the ledger has it now, since its charity can change it. */
export function Slips({ shown, showMore, staff, present, reversals, balances }: Props) {
  const payees = payeesOf(staff);
  function namesOf({ charity, kind, party, category }: Entry, { entry, newPayee }: Slip) {
    const own = newPayee ? [{ id: entry.party, name: newPayee }] : [];
    const naming = (names: Name[] = [], sought?: bigint) =>
      charity === staff.charity ? names.find(({ id }) => id === sought) : undefined;
    return {
      payee: naming(kind === "payment" ? [...payees, ...own] : [], party),
      category: naming(staff.choices?.categories, category),
    };
  }
  const [discarded, setDiscarded] = useState<Slip>();
  const fundOf = ({ fund, charity }: Entry) =>
    staff.funds.find(({ id }) => id === fund) ?? { id: fund, charity, name: "" };
  async function restore(slip: Slip) {
    await restoreSlip(slip);
    setDiscarded(undefined);
    send();
  }
  const canUndo = discarded && !shown.some(({ row }) => row === discarded.row);
  return (
    <>
      <section hidden={!shown.length}>
        <h2>Recorded on this phone</h2>
        <ul class="card rows slips" aria-live="polite">
          {shown.map((slip) => {
            const now = present?.get(slip.entry.id);
            const entry = now ?? slip.entry;
            return (
              <li key={slip.number}>
                <div class={now === null ? "line deleted" : "line"}>
                  <EntryLine entry={entry} names={namesOf(entry, slip)} isReversed={reversals?.has(entry.id)} />
                </div>
                <p class="quiet small">{day(entry.at)}</p>
                <FundLabel fund={fundOf(entry)} />
                <Status slip={slip} now={now} balance={balances?.get(entry.fund)} onDiscarded={setDiscarded} />
                {isSaved(slip) && now !== null && entry.amount > 0n && !reversals?.has(entry.id) && (
                  <Reverser entry={entry} isInList />
                )}
              </li>
            );
          })}
        </ul>
        {showMore && (
          <button type="button" class="wide" onClick={showMore}>
            Show more
          </button>
        )}
      </section>
      {canUndo && (
        <Undo
          what={`The ${discarded.entry.kind} of ${money(discarded.entry.amount)} was discarded.`}
          onUndo={() => restore(discarded)}
        />
      )}
    </>
  );
}

function Status(props: { slip: Slip; now?: Entry | null; balance?: bigint; onDiscarded(slip?: Slip): void }) {
  const { slip, now, balance, onDiscarded } = props;
  const { progress } = slip;
  const stuck = useCell(hindrance);
  const { run, problem } = useAction();
  const tag = tagOf(slip, now);
  const staff = useCell(kept)?.staff;
  const { words, resend } = progress.status === "refused" ? refusalOf(progress, slip.entry, balance) : {};
  const mayRecord = staff?.grant?.revoked === false && staff.grant.charity === slip.entry.charity;
  return (
    <>
      <div class="status small">
        <b class={`tag ${tag.toLowerCase()}`}>{tag}</b>{" "}
        <span>
          {progress.status === "draft" && "Kept on this phone, to be signed and sent once a server answers."}
          {progress.status === "signed" && "Signed, and waiting for proof that it is saved. Do not record it again."}
          {isPending(slip) && stuck?.slip?.number === slip.number && ` ${trouble(stuck.error)}`}
          {progress.status === "saved" && (
            <>
              {tag === "Saved" && `Proven to be in block ${grouped(progress.height)}. `}
              {now === undefined && "Later changes have not been checked. "}
              {tag === "Changed" && "The ledger now has it like this, and not as it was recorded here. "}
              {tag === "Deleted" && "It is no longer in the ledger, and counts in no total. "}
              <a href={`#/entry/${slip.entry.id}`}>See it</a>
            </>
          )}
          {progress.status === "refused" && (
            <>
              <b>{words}</b> {isUnaffordable(slip) && balance !== undefined && `Its balance is now ${money(balance)}. `}
              Nothing was recorded.
            </>
          )}
        </span>
      </div>
      {progress.status === "refused" && (
        <details class="reason quiet small">
          <summary>{progress.byPhone ? "The reason" : "The proven reason"}</summary>
          <bdi>{progress.reason}</bdi>
        </details>
      )}
      {resend && mayRecord && (
        <button
          type="button"
          class="pill"
          onClick={() =>
            run(() =>
              resendSlip(slip, staff.key, resend === "today" ? estimatedTime() : slip.entry.at).then(() => void send()),
            )
          }
        >
          {resend === "today" ? "Send again, dated today" : "Send again"}
        </button>
      )}
      {progress.status === "refused" && mayRecord && slip.entry.amount > 0n && (
        <button type="button" class="pill" onClick={() => run(() => amend(slip, staff))}>
          Edit
        </button>
      )}
      {(progress.status === "draft" || progress.status === "refused") && (
        <button type="button" class="pill" onClick={() => run(() => discardSlip(slip).then(onDiscarded))}>
          {progress.status === "draft" ? "Discard" : "Dismiss"}
        </button>
      )}
      {slip.isUnwanted && (
        <p class="problem small" role="alert">
          It was too late to discard this, because it had just been signed.{" "}
          {progress.status === "saved" ? "It reached the ledger." : "It may still reach the ledger."}
        </p>
      )}
      {problem}
    </>
  );
}

function tagOf(slip: Slip, now?: Entry | null) {
  if (isPending(slip)) return "Pending";
  if (!isSaved(slip)) return "Refused";
  if (now === null) return "Deleted";
  // An erased memo has a mark of its own.
  const columns = (Object.keys(slip.entry) as (keyof Entry)[]).filter((one) => one !== "memo" || !isErased(now?.memo));
  return now && columns.some((column) => now[column]?.valueOf() !== slip.entry[column]?.valueOf())
    ? "Changed"
    : "Saved";
}
