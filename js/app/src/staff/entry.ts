// Turns what staff have typed into an entry, and says what looks wrong about it.

import type { Fields } from "../draft";
import { parseDay } from "../filter";
import type { Entry, Fund, Kind } from "../ledger";
import { estimatedTime, provenTime } from "../ledger-time";
import { parseMoney, parseNumber } from "../money";
import { count, DAY_MS, day } from "../words";

const MEMO_CHARACTERS_MAX = 200;
/** East of Greenwich, today can be the ledger's tomorrow. */
const USUAL_DAYS_AHEAD = 1;
/** Less than a month, so that a slip in the month is noticed. */
const USUAL_DAYS_BEHIND = 27;
const HOUR_MS = 3_600_000;
/** After so many hours, which is 114 years, the ids start again from the least. */
const HOURS_IN_IDS = 1_000_000n;
const IDS_PER_HOUR = 9_000_000n;

export const PARTY = { donation: "Donor", payment: "Payee" };

/** Throws an error for the form to show if a field cannot be used. */
export function parseEntry(kind: Kind, fields: Fields, funds: Fund[]): Entry {
  const fund = funds.find(({ id }) => `${id}` === fields.fund);
  if (!fund) throw new Error("choose a fund");
  const amount = parseMoney(fields.amount ?? "");
  if (!amount) {
    const cause = amount === undefined ? `“${fields.amount}” cannot be read. ` : "";
    throw new Error(`${cause}Write an amount above zero, like 1,250.50`);
  }
  const date = parseDay(fields.date ?? "");
  if (!date) throw new Error("choose a date in the years 1 to 9998");
  const party = parseNumber(fields.party || "0");
  if (party === undefined) throw new Error(`a ${PARTY[kind].toLowerCase()} number is a whole number`);
  const memo = fields.memo ?? "";
  const { length } = [...memo];
  if (length > MEMO_CHARACTERS_MAX) {
    throw new Error(`the memo has ${count(length, "character")}. Shorten it to ${MEMO_CHARACTERS_MAX}`);
  }
  const now = estimatedTime();
  const at = day(date) === day(now) ? now : date;
  return { id: newId(fund.charity, now), charity: fund.charity, fund: fund.id, kind, amount, at, party, memo };
}

/** It is dated today, since the month of the entry that it cancels may be closed. But it never precedes that entry. */
export function reversalOf(entry: Entry): Entry {
  const { id, charity, fund, kind, amount, party, category, country } = entry;
  const [at, memo] = [new Date(Math.max(+estimatedTime(), +entry.at)), `Reversal of entry ${id}`];
  return {
    id: newId(charity, at),
    charity,
    fund,
    kind,
    amount: -amount,
    at,
    party,
    category,
    country,
    memo,
    reverses: id,
    reversed_at: entry.at,
  };
}

/** Compares with the proven time and not the estimate, since a wrong clock would agree with the date that it gave. */
export function dateWarning(at: Date): string | undefined {
  const proven = provenTime();
  if (!proven) return "This phone has not yet seen the ledger's date, and its own clock may be wrong.";
  const days = Math.floor(+at / DAY_MS) - Math.floor(+proven / DAY_MS);
  if (days <= USUAL_DAYS_AHEAD && days >= -USUAL_DAYS_BEHIND) return undefined;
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
