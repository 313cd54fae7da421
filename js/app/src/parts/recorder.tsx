import { useState } from "preact/hooks";
import { Cell, useCell } from "../cell";
import { parseDay } from "../filter";
import { type Entry, fundName, type Kind } from "../ledger";
import { money, parseMoney, parseNumber } from "../money";
import { send } from "../staff/outbox";
import { addSlip, type Staff } from "../staff/store";
import { day, iso, trouble } from "../words";
import { Field, type Fields, Form } from "./form";
import { FundLabel } from "./fund-label";
import { Sheet } from "./sheet";

const MEMO_MAX = 200;

/**
 * Storing an entry can take seconds, and no other may be begun meanwhile: it would be the same payment with a new id.
 * This outlives the sheet and the view, since either may be closed in that time.
 */
const recording = new Cell<{ busy?: boolean; error?: unknown }>({});

/** A row is public and permanent, so it is read back before it is recorded. */
export function Recorder({ staff: { key, funds } }: { staff: Staff }) {
  const [[kind, setKind], [entry, setEntry], { busy, error }] = [
    useState<Kind>(),
    useState<Entry>(),
    useCell(recording),
  ];
  if (!funds.length) return <p class="card empty">This charity has no fund to record anything in.</p>;
  const party = kind === "donation" ? "Donor" : "Payee";
  const today = iso(new Date()).slice(0, 10);

  function review(fields: Fields) {
    const fund = funds.find(({ id }) => `${id}` === fields.fund);
    const [amount, number, date] = [
      parseMoney(fields.amount ?? ""),
      parseNumber(fields.party || "0"),
      parseDay(fields.date ?? ""),
    ];
    if (!amount) throw new Error("write an amount above zero, like 1,250.50");
    if (number === undefined) throw new Error(`a ${party.toLowerCase()} number is a whole number`);
    if (!date) throw new Error("choose a date in the years 1 to 9998");
    if (!kind || !fund) throw new Error("choose a fund");
    const at = fields.date === today ? new Date(Math.floor(Date.now() / 1000) * 1000) : date;
    setEntry({
      id: newId(fund.charity),
      charity: fund.charity,
      fund: fund.id,
      kind,
      amount,
      at,
      party: number,
      memo: fields.memo ?? "",
    });
  }
  function close() {
    setKind(undefined);
    setEntry(undefined);
  }
  async function record(entry: Entry) {
    if (recording.value.busy) return;
    recording.set({ busy: true });
    try {
      await addSlip(key, entry);
    } catch (error) {
      return recording.set({ error });
    }
    close();
    recording.set({});
    send();
  }
  function begin(kind: Kind) {
    if (recording.value.busy) return;
    recording.set({});
    setKind(kind);
  }
  const problem = !!error && (
    <p class="problem" role="alert">
      The entry was not recorded. {trouble(error)}
    </p>
  );

  const fund = funds.find(({ id }) => id === entry?.fund);
  return (
    <div class="buttons">
      <button type="button" class="primary" disabled={busy} onClick={() => begin("donation")}>
        Record a donation
      </button>
      <button type="button" class="primary" disabled={busy} onClick={() => begin("payment")}>
        Record a payment
      </button>
      {!entry && busy && <p role="status">The last entry is still being recorded.</p>}
      {!entry && problem}
      {kind && (
        <Sheet title={entry ? `Is this ${kind} right?` : `Record a ${kind}`} onClose={close}>
          <div hidden={!!entry}>
            <Form class="stack" onSubmit={review}>
              <label class="field">
                <span>Fund</span>
                <select name="fund">
                  {funds.map((fund) => (
                    <option key={`${fund.id}`} value={`${fund.id}`}>
                      {`${fund.id}: ${fundName(fund).slice(0, 60)}`}
                    </option>
                  ))}
                </select>
              </label>
              <div class="pair">
                <Field label="Amount" name="amount" inputMode="decimal" placeholder="0.00" required />
                <Field label="Date (UTC)" name="date" type="date" defaultValue={today} required />
              </div>
              <Field label={`${party} number, if known`} name="party" inputMode="numeric" />
              <Field label="Memo" name="memo" maxLength={MEMO_MAX} />
              <button type="submit" class="primary">
                Review
              </button>
            </Form>
          </div>
          {entry && (
            <div class="stack">
              <p class="figure" tabIndex={-1} ref={focus}>
                {money(entry.amount)}
              </p>
              <dl class="facts">
                <dt>{kind === "donation" ? "Into" : "Out of"}</dt>
                <dd>{fund && <FundLabel fund={fund} />}</dd>
                <dt>Date</dt>
                <dd>{day(entry.at)}</dd>
                <dt>{party}</dt>
                <dd>{`${entry.party || "Unknown"}`}</dd>
                <dt>Memo</dt>
                <dd>{entry.memo || "None"}</dd>
              </dl>
              <p class="quiet">Anyone will be able to read this, for ever.</p>
              <div class="buttons">
                <button type="button" disabled={busy} onClick={() => recording.value.busy || setEntry(undefined)}>
                  Change
                </button>
                <button type="button" class="primary" aria-disabled={busy} onClick={() => record(entry)}>
                  {busy ? "Recording…" : "Record it"}
                </button>
              </div>
              {problem}
            </div>
          )}
        </Sheet>
      )}
    </div>
  );
}

const focus = (element: HTMLElement | null) => queueMicrotask(() => element?.focus());

/**
 * Drawn at random, since an offline phone cannot ask which are free. It has 15 digits, the most that a spreadsheet keeps.
 * The last two are the charity's number, so that under safeguards.sql no other charity can take it first.
 */
function newId(charity: bigint): bigint {
  const [random = 0n] = crypto.getRandomValues(new BigUint64Array(1));
  return (10n ** 12n + (random % (9n * 10n ** 12n))) * 100n + charity;
}
