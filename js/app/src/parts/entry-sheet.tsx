import type { ComponentChildren } from "preact";
import { useId, useMemo, useState } from "preact/hooks";
import { allCountries, countryName } from "../countries";
import type { Draft, Fields } from "../draft";
import { isErased, shownMemo, shownName } from "../erasure";
import { type Entry, type Fund, fundName, type Kind } from "../ledger";
import { estimatedTime } from "../ledger-time";
import { money } from "../money";
import type { Choices, Name } from "../names";
import { paidTo, paidToNamesake, parseEntry, warningsAbout } from "../staff/entry";
import { type NamedPayee, PARTY, type Payee, payeeAsTyped, payeesLike, payeesOf } from "../staff/party";
import { named } from "../staff/payee-names";
import { kept, type Recording, type Staff } from "../staff/store";
import { day, iso } from "../words";
import { Field, Form } from "./form";
import { FundLabel, numbered } from "./fund-label";
import { Icon } from "./icon";
import { Sheet } from "./sheet";

/** A longer list makes typing slow. Any other payee is still found by its whole name. */
const SUGGESTED_PAYEES_MAX = 500;

interface Props {
  kind: Kind;
  staff: Staff;
  draft: Draft;
  /** Whether an entry is being stored. */
  busy?: boolean;
  /** Why the last entry could not be stored. */
  problem: ComponentChildren;
  /** Offers back the draft that was last thrown away. */
  undoing: ComponentChildren;
  onRecord(recording: Recording): void;
  /** Throws the draft away. It is given if the form opened with an earlier draft. */
  onRestart?(): void;
  onClose(): void;
}

/** The form for an entry. A row is public and permanent, so it is read back before it is recorded. */
export function EntrySheet({ kind, staff, draft, busy, problem, undoing, onRecord, onRestart, onClose }: Props) {
  const { funds, grant, choices } = staff;
  const [reviewed, setReviewed] = useState<Recording & { alike?: NamedPayee[] }>();
  const { entry, newPayee, namesakes, alike = [] } = reviewed ?? {};
  const [today] = useState(() => iso(estimatedTime()).slice(0, 10));
  const fund = funds.find(({ id }) => id === entry?.fund);
  const nameOf = (names: Name[] = [], sought?: bigint) => names.find(({ id }) => id === sought)?.name;
  const payee = kind === "payment" ? nameOf(choices?.payees, entry?.party) : undefined;
  const category = nameOf(choices?.categories, entry?.category);
  const warnings = reviewed ? warningsAbout(reviewed, staff) : [];
  // The form reads its draft only when it is made, so it is made anew for a payee that was chosen in the review.
  const [choicesMade, setChoicesMade] = useState(0);

  function review(fields: Fields) {
    // The id stays in the draft until that is edited, so tabs that review the same draft record the same entry.
    const recording = parseEntry(kind, { ...fields, row: draft.value?.row ?? "" }, staff);
    draft.set({ ...fields, row: `${recording.entry.id}` });
    const alike = kind === "payment" ? payeesLike(fields.party ?? "", staff) : [];
    setReviewed({ ...recording, alike: alike.filter(({ id }) => id !== recording.entry.party) });
  }
  function payInstead(entry: Entry, other: Payee) {
    draft.set({ ...draft.value, party: payeeAsTyped(other, staff) });
    setChoicesMade(choicesMade + 1);
    setReviewed(paidTo(entry, other));
  }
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
        <Form key={`${!!onRestart} ${choicesMade}`} class="stack" draft={draft} keepsDraft onSubmit={review}>
          {undoing}
          {onRestart && (
            <p class="notice">
              <span>
                This is the unfinished {kind} that was begun earlier, with its date.{" "}
                <button type="button" class="link" onClick={onRestart}>
                  Empty the form
                </button>
              </span>
            </p>
          )}
          <FundField funds={funds} />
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
                <dd>{category === undefined ? "None" : shownName(`Category ${entry.category}`, category)}</dd>
                <dt>Country</dt>
                <dd>{countryName(entry.country ?? 0n) ?? "Unknown"}</dd>
              </>
            )}
            <dt>Memo</dt>
            <dd>{shownMemo(entry.memo) || "None"}</dd>
          </dl>
          {newPayee && choices?.payees.some(({ name }) => isErased(name)) && (
            <p class="quiet small">
              If this payee's name was once erased, write their number instead, or the name is published again.
            </p>
          )}
          {typeof payee === "string" && (
            <button
              type="button"
              class="link"
              disabled={busy}
              onClick={() => setReviewed(paidToNamesake(entry, payee, staff))}
            >
              This is another payee with the same name
            </button>
          )}
          {alike.length > 0 && (
            <div class="notice" role="alert">
              <Icon name="warning" />
              <div class="stack">
                <b>Did you mean a payee that your charity already has?</b>
                {alike.map((other) => (
                  <button key={`${other.id}`} type="button" disabled={busy} onClick={() => payInstead(entry, other)}>
                    Pay <bdi>{other.name}</bdi> instead
                  </button>
                ))}
              </div>
            </div>
          )}
          {warnings.map(([field, why]) => (
            <p key={field} class="notice" role="alert">
              <Icon name="warning" />
              <span>
                <b>Check the {field}.</b> {why}
              </span>
            </p>
          ))}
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
              onClick={() => onRecord({ entry, newPayee, namesakes })}
            >
              {busy ? "Recording…" : warnings.length ? "Record it anyway" : "Record it"}
            </button>
          </div>
          {/* This takes the place of Review, so that a second tap there does nothing, however late it comes. */}
          <p class="caption quiet small">Anyone will be able to read this, for ever.</p>
        </div>
      )}
    </Sheet>
  );
}

/** A fund that goes while the form is open stays in the list, or the browser would select another in its place. */
function FundField({ funds }: { funds: Fund[] }) {
  const [lastFund] = useState(kept.value?.slips.at(-1)?.entry.fund);
  const [offered] = useState(new Set<bigint>());
  const names = new Map(funds.map((fund) => [fund.id, fundName(fund).slice(0, 60)]));
  for (const id of names.keys()) offered.add(id);
  return (
    <label class="field">
      <span>Fund</span>
      <select name="fund">
        {[...offered].map((id) => (
          <option key={`${id}`} value={`${id}`} selected={id === lastFund}>
            {`${id}: ${names.get(id) ?? "(deleted)"}`}
          </option>
        ))}
      </select>
    </label>
  );
}

function PayeeField({ staff }: { staff: Staff }) {
  const list = useId();
  const payees = named(payeesOf(staff)).slice(-SUGGESTED_PAYEES_MAX);
  const names = payees.map(({ name }) => name);
  const isShared = (name: string) => names.indexOf(name) !== names.lastIndexOf(name);
  return (
    <>
      <Field label="Payee's name or number, if known" name="party" list={list} />
      <datalist id={list}>
        {payees.map(({ id, name }) => (
          <option key={`${id}`} value={isShared(name) ? `${id}` : name} label={isShared(name) ? name : undefined} />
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
            {shownName(`${label} ${option.id}`, option.name)}
          </option>
        ))}
      </select>
    </label>
  );
}

const focus = (element: HTMLElement | null) => queueMicrotask(() => element?.focus());
