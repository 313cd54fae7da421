// Pairs entries with the reversals that cancel them. Under closed books a reversal names its entry in the column
// `reverses`. Without them only its memo does.

import { type Sql, sql } from "troth";
import type { Ask, AskAsOf } from "./checked";
import { isErased, readable } from "./erasure";
import { type Filter, fromFirstDay, isWithinDates } from "./filter";
import { countOf, type Entry, entriesNumbered, entryColumns, inBatches, type Total, totals } from "./ledger";
import { parseNumber } from "./money";

export const MEMO_PREFIX = "Reversal of entry ";

export const reversalMemo = (id: bigint) => `${MEMO_PREFIX}${id}`;

export const reversalTotals = (ask: Ask, where: Sql) => totals(ask, sql`${where} AND amount < 0`);

export function namedId({ reverses, memo }: Entry): bigint | undefined {
  if (reverses !== undefined) return reverses ?? undefined;
  if (isErased(memo)) return undefined;
  const id = parseNumber(memo.slice(MEMO_PREFIX.length));
  return id !== undefined && memo === reversalMemo(id) ? id : undefined;
}

/** Whether `reversal` names `entry` and undoes it, whatever its date. */
export const isCounterpart = (reversal: Entry, entry: Entry) =>
  reversal.amount === -entry.amount &&
  reversal.fund === entry.fund &&
  reversal.kind === entry.kind &&
  namedId(reversal) === entry.id;

const cancels = (reversal: Entry, entry: Entry) => isCounterpart(reversal, entry) && reversal.at >= entry.at;

/** The reversals of each of these entries that has any, by the entry's id. Only closed books keep an entry to one. */
export async function reversalsOf(ask: Ask, rows: Entry[]): Promise<Map<bigint, Entry[]>> {
  const entries = rows.filter(({ amount }) => amount > 0n);
  const candidates = await inBatches(
    entries.map(({ id }) => id),
    (ids, batch) => {
      const own = entries.filter(({ id }) => batch.includes(id));
      const each = (value: (entry: Entry) => bigint | string) => sql.list([...new Set(own.map(value))]);
      const namesOne =
        own[0]?.reverses === undefined
          ? sql`fund IN (${each(({ fund }) => fund)}) AND amount IN (${each(({ amount }) => -amount)})
              AND memo IN (${each(({ id }) => reversalMemo(id))})`
          : sql`reverses IN (${ids})`;
      return ask<Entry>((asOf) => sql`SELECT ${entryColumns()} FROM entries ${asOf} WHERE ${namesOne}`);
    },
  );
  return new Map(
    entries.flatMap((entry) => {
      const own = candidates.filter((candidate) => cancels(candidate, entry));
      return own.length ? [[entry.id, own] as const] : [];
    }),
  );
}

/** A reversal may have been drafted offline. This fits it to its entry as that is now, unless it would no longer cancel that. */
export async function completeReversal(ask: AskAsOf, reversal: Entry): Promise<Entry | undefined> {
  const [entry] = await ask<Entry>(
    () => sql`SELECT ${entryColumns()} FROM entries WHERE id = ${namedId(reversal) ?? null}`,
  );
  if (!entry || !cancels(reversal, entry)) return undefined;
  const { party, category, country } = entry;
  const link = entry.reverses === undefined ? {} : { reverses: entry.id, reversed_at: entry.at };
  return { ...reversal, party, category, country, ...link };
}

/** What to sign after a reversal, so that no other phone's cancels the same entry. Closed books have that rule themselves. */
export function soleReversal(entry: Entry): Sql[] {
  const { fund, kind, amount, memo, reverses } = entry;
  if (reverses !== undefined || amount >= 0n) return [];
  const same = sql`fund = ${fund} AND kind = ${kind} AND amount = ${amount} AND memo = ${readable(memo) ?? null}`;
  return [sql`ASSERT (SELECT count(*) FROM entries WHERE ${same}) = 1`];
}

/** A reversal, with the date of the entry that it cancels. */
export type Dated = Entry & { entryAt: Date };

/** No index has the date of a reversal's entry, so this reads all the reversals, if there are at most `rowsMax`. */
export async function datedReversals(ask: Ask, where: Sql, rowsMax: number): Promise<Dated[] | "too many"> {
  const count = countOf(await reversalTotals(ask, where));
  if (!count) return [];
  if (count > rowsMax) return "too many";
  const reversals = await ask<Entry>(
    (asOf) => sql`SELECT ${entryColumns()} FROM entries ${asOf} WHERE ${where} AND amount < 0`,
  );
  const undated = reversals.flatMap((reversal) => (reversal.reversed_at ? [] : (namedId(reversal) ?? [])));
  const entries = new Map(
    (await entriesNumbered(ask, undated)).map((entry) => [entry.id as bigint | undefined, entry]),
  );
  return reversals.flatMap((reversal) => {
    const named = entries.get(namedId(reversal));
    const entryAt = reversal.reversed_at ?? (named && cancels(reversal, named) && named.at);
    return entryAt ? [{ ...reversal, entryAt }] : [];
  });
}

/** The reversals of a donor's gifts that were recorded under another number, which closed books do not allow. */
export async function strayReversals(ask: Ask, where: Sql, rowsMax: number): Promise<Dated[] | "too many"> {
  const first = (where: Sql) =>
    ask<Entry>((asOf) => sql`SELECT ${entryColumns()} FROM entries ${asOf} WHERE ${where} LIMIT 1`);
  const [gift] = await first(where);
  if (!gift || gift.reverses !== undefined || !(await first(sql`kind = 'donation' AND amount < 0`)).length) return [];
  if (countOf(await totals(ask, where)) > rowsMax) return "too many";
  const gifts = await ask<Entry>((asOf) => sql`SELECT ${entryColumns()} FROM entries ${asOf} WHERE ${where}`);
  const reversals = await reversalsOf(ask, gifts);
  return gifts.flatMap(({ id, party, at }) =>
    (reversals.get(id) ?? []).filter((row) => row.party !== party).map((row) => ({ ...row, entryAt: at })),
  );
}

/** Widens a donor's statement by those `strays` that its dates cover, so that its rows add up to its total. */
export function withStrays(where: Sql, strays: Dated[] | "too many", filter: Filter): Sql {
  const ids = strays === "too many" ? [] : strays.filter(({ at }) => isWithinDates(at, filter)).map(({ id }) => id);
  return ids.length ? sql`(${where} OR entries.id IN (${sql.list(ids)}))` : where;
}

/** The reversals that a statement parts from their entries. Each is given as a total of one row. */
export interface Parted {
  /** These are dated after the last day, and their entries pass the filter. */
  later: Total[];
  /** These pass the filter, and their entries are dated before the first day. */
  ofEarlier: Total[];
  /** These and their gifts pass the filter, but they lack the donor's number. */
  unlisted: Total[];
}

/** It gives up if that takes reading more than `rowsMax` rows. */
export async function partedBy(
  ask: Ask,
  scope: Sql,
  straying: Promise<Dated[] | "too many">,
  filter: Filter,
  rowsMax: number,
): Promise<Parted | "too many"> {
  const [listed, strays] = await Promise.all([
    filter.since || filter.until ? datedReversals(ask, fromFirstDay(scope, filter), rowsMax) : [],
    straying,
  ]);
  if (listed === "too many" || strays === "too many") return "too many";
  const parted: Parted = { later: [], ofEarlier: [], unlisted: [] };
  const add = (part: Total[], { kind, amount }: Entry) => part.push({ kind, count: 1n, sum: amount });
  for (const reversal of listed) {
    const isListed = isWithinDates(reversal.at, filter);
    if (isWithinDates(reversal.entryAt, filter) !== isListed) add(isListed ? parted.ofEarlier : parted.later, reversal);
  }
  for (const reversal of strays) add(isWithinDates(reversal.at, filter) ? parted.unlisted : parted.later, reversal);
  return parted;
}
