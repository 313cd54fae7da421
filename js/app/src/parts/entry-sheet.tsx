import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import type { Draft } from "../draft";
import { type Entry, fundName, type Kind } from "../ledger";
import { estimatedTime } from "../ledger-time";
import { money } from "../money";
import { dateWarning, PARTY, parseEntry } from "../staff/entry";
import { kept, type Staff } from "../staff/store";
import { day, iso } from "../words";
import { Field, Form } from "./form";
import { FundLabel } from "./fund-label";
import { Icon } from "./icon";
import { Sheet } from "./sheet";

interface Props {
  kind: Kind;
  staff: Staff;
  draft: Draft;
  /** Whether an entry is being stored. */
  busy?: boolean;
  /** Why the last entry could not be stored. */
  problem: ComponentChildren;
  onRecord(entry: Entry): void;
  onClose(): void;
}

/** The form for an entry. A row is public and permanent, so it is read back before it is recorded. */
export function EntrySheet({ kind, staff: { funds, grant }, draft, busy, problem, onRecord, onClose }: Props) {
  const [entry, setEntry] = useState<Entry>();
  const [today] = useState(() => iso(estimatedTime()).slice(0, 10));
  const [lastFund] = useState(kept.value?.slips.at(-1)?.entry.fund);
  const fund = funds.find(({ id }) => id === entry?.fund);
  const warning = entry && dateWarning(entry.at);

  return (
    <Sheet title={entry ? `Is this ${kind} right?` : `Record a ${kind}`} onClose={onClose}>
      {grant?.revoked && (
        <p class="notice bad" role="alert">
          <Icon name="warning" />
          <span>
            <b>This phone's key has been revoked.</b> What you have typed is kept, to record once a new key is
            authorised.
          </span>
        </p>
      )}
      <div hidden={!!entry}>
        <Form class="stack" draft={draft} keepsDraft onSubmit={(fields) => setEntry(parseEntry(kind, fields, funds))}>
          <label class="field">
            <span>Fund</span>
            <select name="fund">
              {funds.map((fund) => (
                <option key={`${fund.id}`} value={`${fund.id}`} selected={fund.id === lastFund}>
                  {`${fund.id}: ${fundName(fund).slice(0, 60)}`}
                </option>
              ))}
            </select>
          </label>
          <div class="pair">
            <Field label="Amount" name="amount" inputMode="decimal" placeholder="0.00" required />
            <Field label="Date (UTC)" name="date" type="date" defaultValue={today} required />
          </div>
          <Field label={`${PARTY[kind]} number, if known`} name="party" inputMode="numeric" />
          <Field label="Memo" name="memo" />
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
            <dt>{PARTY[kind]}</dt>
            <dd>{`${entry.party || "Unknown"}`}</dd>
            <dt>Memo</dt>
            <dd>{entry.memo || "None"}</dd>
          </dl>
          {warning && (
            <p class="notice" role="alert">
              <Icon name="warning" />
              <span>
                <b>Check the date.</b> {warning}
              </span>
            </p>
          )}
          {problem}
          <div class="buttons">
            <button type="button" disabled={busy} onClick={() => setEntry(undefined)}>
              Change
            </button>
            <button
              type="button"
              class="primary"
              disabled={grant?.revoked}
              aria-disabled={busy}
              onClick={() => onRecord(entry)}
            >
              {busy ? "Recording…" : warning ? "Record it anyway" : "Record it"}
            </button>
          </div>
          {/* This takes the place of Review, so that a second tap there does nothing, however late it comes. */}
          <p class="caption quiet small">Anyone will be able to read this, for ever.</p>
        </div>
      )}
    </Sheet>
  );
}

const focus = (element: HTMLElement | null) => queueMicrotask(() => element?.focus());
