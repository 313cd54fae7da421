import type { ComponentChildren } from "preact";
import { useId, useMemo, useState } from "preact/hooks";
import { allCountries, countryName } from "../countries";
import type { Draft } from "../draft";
import { fundName, type Kind } from "../ledger";
import { estimatedTime } from "../ledger-time";
import { money } from "../money";
import type { Choices, Name } from "../names";
import { dateWarning, PARTY, parseEntry, payeesOf } from "../staff/entry";
import { kept, type Recording, type Staff } from "../staff/store";
import { day, iso } from "../words";
import { Field, Form } from "./form";
import { FundLabel, numbered } from "./fund-label";
import { Icon } from "./icon";
import { Sheet } from "./sheet";

/** A longer list makes typing slow. An older payee is still found by its whole name. */
const SUGGESTED_PAYEES_MAX = 500;

interface Props {
  kind: Kind;
  staff: Staff;
  draft: Draft;
  /** Whether an entry is being stored. */
  busy?: boolean;
  /** Why the last entry could not be stored. */
  problem: ComponentChildren;
  onRecord(recording: Recording): void;
  onClose(): void;
}

/** The form for an entry. A row is public and permanent, so it is read back before it is recorded. */
export function EntrySheet({ kind, staff, draft, busy, problem, onRecord, onClose }: Props) {
  const { funds, grant, choices } = staff;
  const [reviewed, setReviewed] = useState<Recording>();
  const { entry, newPayee } = reviewed ?? {};
  const [today] = useState(() => iso(estimatedTime()).slice(0, 10));
  const [lastFund] = useState(kept.value?.slips.at(-1)?.entry.fund);
  const fund = funds.find(({ id }) => id === entry?.fund);
  const nameOf = (names: Name[] = [], sought?: bigint) => names.find(({ id }) => id === sought)?.name;
  const payee = kind === "payment" ? nameOf(choices?.payees, entry?.party) : undefined;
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
        <Form
          class="stack"
          draft={draft}
          keepsDraft
          onSubmit={(fields) => setReviewed(parseEntry(kind, fields, staff))}
        >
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
          {choices && kind === "payment" ? (
            <PayeeField staff={staff} />
          ) : (
            <Field label={`${PARTY[kind]} number, if known`} name="party" inputMode="numeric" />
          )}
          {choices && <Purpose choices={choices} />}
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
            <dt>{newPayee ? "New payee" : PARTY[kind]}</dt>
            <dd>{newPayee ?? numbered(entry.party || "Unknown", payee)}</dd>
            {choices && (
              <>
                <dt>Category</dt>
                <dd>{nameOf(choices.categories, entry.category) ?? "None"}</dd>
                <dt>Country</dt>
                <dd>{countryName(entry.country ?? 0n) ?? "Unknown"}</dd>
              </>
            )}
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
            <button type="button" disabled={busy} onClick={() => setReviewed(undefined)}>
              Change
            </button>
            <button
              type="button"
              class="primary"
              disabled={grant?.revoked}
              aria-disabled={busy}
              onClick={() => onRecord({ entry, newPayee })}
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

function PayeeField({ staff }: { staff: Staff }) {
  const list = useId();
  return (
    <>
      <Field label="Payee's name or number, if known" name="party" list={list} />
      <datalist id={list}>
        {payeesOf(staff)
          .slice(-SUGGESTED_PAYEES_MAX)
          .map(({ id, name }) => (
            <option key={`${id}`} value={name} />
          ))}
      </datalist>
    </>
  );
}

function Purpose({ choices: { categories } }: { choices: Choices }) {
  return (
    <div class="pair">
      <Select label="Category" name="category" options={categories} zero="None" />
      <Select label="Country" name="country" options={useMemo(allCountries, [])} zero="Unknown" />
    </div>
  );
}

/** It starts at the number 0, which is called `zero` unless one of the options has that number. */
function Select({ label, name, options, zero }: { label: string; name: string; options: Name[]; zero: string }) {
  const all = [options.find(({ id }) => !id) ?? { id: 0n, name: zero }, ...options.filter(({ id }) => id)];
  return (
    <label class="field">
      <span>{label}</span>
      <select name={name}>
        {all.map((option) => (
          <option key={`${option.id}`} value={`${option.id}`}>
            {option.name}
          </option>
        ))}
      </select>
    </label>
  );
}

const focus = (element: HTMLElement | null) => queueMicrotask(() => element?.focus());
