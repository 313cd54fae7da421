// Turns what staff have typed into an entry, and says what looks wrong about it.

import { draftOf, type Fields } from "../draft";
import { readable } from "../erasure";
import { parseDay } from "../filter";
import type { Entry, Kind } from "../ledger";
import { estimatedTime, provenTime } from "../ledger-time";
import { decimal, parseMoney, parseNumber, withLatinDigits } from "../money";
import { reversalMemo } from "../reversals";
import { trusted } from "../trust";
import { count, DAY_MS, day, iso } from "../words";
import { type Payee, parseParty, payeeAsTyped, payeesOf } from "./party";
import { named, newPayeeId, spelling } from "./payee-names";
import type { Recording, Staff } from "./store";

const MEMO_CHARACTERS_MAX = 200;
/** As in names.sql. */
const NAME_CHARACTERS_MAX = 100;
/** East of Greenwich, today can be the ledger's tomorrow. */
const USUAL_DAYS_AHEAD = 1;
/** Less than a month, so that a slip in the month is noticed. */
const USUAL_DAYS_BEHIND = 27;
const USUAL_DAYS_OFFLINE = 27;
/** A thousand million, which is large in any currency. */
const USUAL_CENTS_MAX = 100_000_000_000n;
/** Nine to fourteen digits, however they are spaced. The numbers that the app draws for payees have fifteen. */
const TELEPHONE = /(?<!\d)\d(?:[ ().-]*\d){8,13}(?!\d)/;
const LIKE_A_TELEPHONE = "This looks like a telephone number, and anyone could read it.";
const HOUR_MS = 3_600_000;
/** After so many hours, which is 114 years, the ids start again from the least. */
const HOURS_IN_IDS = 1_000_000n;
const IDS_PER_HOUR = 9_000_000n;

/** It is kept in `localStorage`, because a phone may close the app while its holder looks something up. */
export const entryDraft = (kind: Kind) => draftOf(`${kind}.${trusted.phone.network}`, localStorage);

/** Throws an error for the form to show if a field cannot be used. */
export function parseEntry(kind: Kind, fields: Fields, staff: Staff): Recording {
  const fund = staff.funds.find(({ id }) => `${id}` === fields.fund);
  if (!fund)
    throw new Error(fields.fund ? `your charity no longer has fund ${fields.fund}. Choose another` : "choose a fund");
  const amount = parseMoney(fields.amount ?? "");
  if (/^[-−]/.test(fields.amount ?? "")) {
    throw new Error("write an amount above zero. To take an entry back, open it and choose Reverse");
  }
  if (!amount) {
    const cause = amount === undefined ? `“${fields.amount}” cannot be read. ` : "";
    throw new Error(`${cause}Write an amount above zero, like 1,250.50`);
  }
  const date = parseDay(fields.date ?? "");
  if (!date) throw new Error("choose a date in the years 1 to 9998");
  const memo = limited("memo", fields.memo ?? "", MEMO_CHARACTERS_MAX);
  const [now, { charity }] = [estimatedTime(), fund];
  const at = day(date) === day(now) ? now : date;
  const party = parseParty(kind, fields.party ?? "", staff);
  const [category, country] = [BigInt(fields.category ?? 0), BigInt(fields.country ?? 0)];
  // A draft that was reviewed before has its id, unless the phone has since moved to another charity.
  const drawn = parseNumber(fields.row ?? "");
  const id = drawn !== undefined && (drawn - charity) % 100n === 0n ? drawn : newId(charity, now);
  const entry = { id, charity, fund: fund.id, kind, amount, at, party: 0n, category, country, memo };
  if (typeof party === "bigint") return { entry: { ...entry, party } };
  if (typeof party !== "string") return paidTo(entry, party);
  return paidTo(entry, {
    id: newPayeeId(charity),
    name: limited("payee's name", party, NAME_CHARACTERS_MAX),
    isNew: true,
  });
}

/** The fields from which `parseEntry` would make this again. */
export function fieldsOf({ entry, newPayee }: Recording, staff: Staff): Fields {
  const { fund, kind, amount, at, party, category = 0n, country = 0n, memo } = entry;
  const payee = kind === "payment" ? payeesOf(staff).find(({ id }) => id === party) : undefined;
  return {
    fund: `${fund}`,
    amount: decimal(amount),
    date: iso(at).slice(0, 10),
    party: newPayee ?? (payee ? payeeAsTyped(payee, staff) : `${party || ""}`),
    category: `${category}`,
    country: `${country}`,
    memo: readable(memo) ?? "",
  };
}

export function paidTo(entry: Entry, { id, name, isNew, namesakes }: Payee): Recording {
  return { entry: { ...entry, party: id }, newPayee: isNew ? readable(name) : undefined, namesakes };
}

/** The same payment, to a new payee who has the `name` of some that the ledger has. */
export function paidToNamesake(entry: Entry, name: string, staff: Staff): Recording {
  const same = named(staff.choices?.payees ?? []).filter((payee) => spelling(payee.name) === spelling(name));
  return paidTo(entry, { id: newPayeeId(entry.charity), name, isNew: true, namesakes: same.map(({ id }) => id) });
}

function limited(what: string, text: string, charactersMax: number): string {
  if (text.includes("\0"))
    throw new Error(`the ${what} has a NUL character, which the ledger cannot hold. Type it again`);
  const { length } = [...text];
  if (length <= charactersMax) return text;
  throw new Error(`the ${what} has ${count(length, "character")}. Shorten it to ${charactersMax}`);
}

/** It is dated today, since the month of the entry that it cancels may be closed. But it never precedes that entry. */
export function reversalOf(entry: Entry): Entry {
  const { id, charity, fund, kind, amount, party, category, country } = entry;
  const [at, memo] = [new Date(Math.max(+estimatedTime(), +entry.at)), reversalMemo(id)];
  const reversal = { id: newId(charity, at), charity, fund, kind, amount: -amount, at, party, category, country, memo };
  return entry.reverses === undefined ? reversal : { ...reversal, reverses: id, reversed_at: entry.at };
}

/** What to check before this is recorded, each as the field and the reason. */
export function warningsAbout(recording: Recording, staff: Staff): [field: string, why: string][] {
  const { kind, amount, at, party } = recording.entry;
  const reasons = {
    amount: amount >= USUAL_CENTS_MAX && "It is unusually large.",
    date: dateWarning(at),
    payee: payeeWarning(recording, staff),
    donor: kind === "donation" && TELEPHONE.test(`${party}`) && LIKE_A_TELEPHONE,
  };
  return Object.entries(reasons).flatMap(([field, why]) => (why ? [[field, why]] : []));
}

function payeeWarning({ entry: { kind, party }, newPayee }: Recording, staff: Staff): string | undefined {
  if (kind !== "payment" || !party || payeesOf(staff).some(({ id }) => id === party)) return undefined;
  if (TELEPHONE.test(withLatinDigits(newPayee ?? `${party}`))) return LIKE_A_TELEPHONE;
  return staff.choices && !newPayee ? `This phone knows no payee of your charity with the number ${party}.` : undefined;
}

/** A wrong clock would agree with the date that it gave, so the estimate counts only for a few weeks after a proof. */
function dateWarning(at: Date): string | undefined {
  const proven = provenTime();
  if (!proven) return "This phone has not yet seen the ledger's date, and its own clock may be wrong.";
  const days = Math.floor(+at / DAY_MS) - Math.floor(+proven / DAY_MS);
  if (days <= USUAL_DAYS_AHEAD && days >= -USUAL_DAYS_BEHIND) return undefined;
  if (days <= USUAL_DAYS_OFFLINE && at >= proven && at <= estimatedTime()) return undefined;
  const gap = Math.abs(days);
  const span = gap < 730 ? count(gap, "day") : `about ${count(Math.round(gap / 365.25), "year")}`;
  return `It is ${span} in the ${days > 0 ? "future" : "past"}, counted from the ledger's last proven date, ${day(proven)}.`;
}

/**
 * Drawn at random from the hour's nine million, since an offline phone cannot ask which are free. Ids that grow with time
 * lie together in the primary key, which makes them cheaper to write. It has 15 digits, the most that a spreadsheet keeps.
 * The last two are the charity's number, so that under safeguards.sql no other charity can take it first.
 */
function newId(charity: bigint, now: Date): bigint {
  const [random = 0n] = crypto.getRandomValues(new BigUint64Array(1));
  const hour = BigInt(Math.floor(Math.abs(+now) / HOUR_MS)) % HOURS_IN_IDS;
  return (10n ** 12n + hour * IDS_PER_HOUR + (random % IDS_PER_HOUR)) * 100n + charity;
}
