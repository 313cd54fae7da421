// Pairs entries with the reversals that cancel them. Under closed books a reversal names its entry in the column
// `reverses`. Without them only its memo does.

import { type Sql, sql } from "troth";
import { columnsOf, quoted } from "./aliases";
import type { Ask } from "./checked";
import { condition, type Filter, isWithinDates, ordering } from "./filter";
import { countOf, type Entry, entriesNumbered, inBatches, type Total, totals } from "./ledger";
import { witness } from "./lies";
import { parseNumber } from "./money";
import type { Saved } from "./save";
import { trusted } from "./trust";

const MEMO_PREFIX = "Reversal of entry ";

export const reversalMemo = (id: bigint) => `${MEMO_PREFIX}${id}`;

export const countReversals = async (ask: Ask, where: Sql) => countOf(await totals(ask, sql`${where} AND amount < 0`));

function namedId({ reverses, memo }: Entry): bigint | undefined {
  if (reverses !== undefined) return reverses ?? undefined;
  const id = parseNumber(memo.slice(MEMO_PREFIX.length));
  return id !== undefined && memo === reversalMemo(id) ? id : undefined;
}

const cancels = (reversal: Entry, entry: Entry) =>
  reversal.amount === -entry.amount &&
  reversal.fund === entry.fund &&
  reversal.kind === entry.kind &&
  reversal.at >= entry.at &&
  namedId(reversal) === entry.id;

/** The reversal of each of these entries that has one, by the entry's id. */
export async function reversalsOf(ask: Ask, rows: Entry[]): Promise<Map<bigint, Entry>> {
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
      return ask<Entry>((asOf) => sql`SELECT * FROM entries ${asOf} WHERE ${namesOne}`);
    },
  );
  return new Map(
    entries.flatMap((entry) => {
      const reversal = candidates.find((candidate) => cancels(candidate, entry));
      return reversal ? [[entry.id, reversal] as const] : [];
    }),
  );
}

/** What to sign after a reversal, so that no other phone's cancels the same entry. Closed books have that rule themselves. */
export function soleReversal(entry: Entry): Sql[] {
  const { fund, kind, amount, memo, reverses } = entry;
  if (reverses !== undefined || amount >= 0n) return [];
  const same = sql`fund = ${fund} AND kind = ${kind} AND amount = ${amount} AND memo = ${memo}`;
  return [sql`ASSERT (SELECT count(*) FROM entries WHERE ${same}) = 1`];
}

/** A reversal, with the date of the entry that it cancels. */
export type Dated = Entry & { entryAt: Date };

/** No index has the date of a reversal's entry, so this reads all the reversals, if there are at most `rowsMax`. */
export async function datedReversals(ask: Ask, where: Sql, rowsMax: number): Promise<Dated[] | "too many"> {
  const count = await countReversals(ask, where);
  if (!count) return [];
  if (count > rowsMax) return "too many";
  const reversals = await ask<Entry>((asOf) => sql`SELECT * FROM entries ${asOf} WHERE ${where} AND amount < 0`);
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
async function strayReversals(ask: Ask, where: Sql, rowsMax: number): Promise<Dated[] | "too many"> {
  const first = (where: Sql) => ask<Entry>((asOf) => sql`SELECT * FROM entries ${asOf} WHERE ${where} LIMIT 1`);
  const [gift] = await first(where);
  if (!gift || gift.reverses !== undefined || !(await first(sql`kind = 'donation' AND amount < 0`)).length) return [];
  if (countOf(await totals(ask, where)) > rowsMax) return "too many";
  const gifts = await ask<Entry>((asOf) => sql`SELECT * FROM entries ${asOf} WHERE ${where}`);
  const reversals = await reversalsOf(ask, gifts);
  return gifts.flatMap(({ id, party, at }) => {
    const reversal = reversals.get(id);
    return reversal && reversal.party !== party ? [{ ...reversal, entryAt: at }] : [];
  });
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
  of: "fund" | "donor",
  filter: Filter,
  rowsMax: number,
): Promise<Parted | "too many"> {
  const [listed, strays] = await Promise.all([
    filter.since || filter.until ? datedReversals(ask, fromFirstDay(scope, filter), rowsMax) : [],
    of === "donor" ? strayReversals(ask, condition(scope, filter), rowsMax) : [],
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

/** What a statement saves: every entry that passes the filter, with the id of its reversal in `reversed_by`. */
export async function everyEntry(scope: Sql, filter: Filter, signal: AbortSignal): Promise<Saved> {
  const query = (statement: Sql) => witness(trusted.phone.query<Entry>(statement, { signal }));
  const [where, order] = [condition(scope, filter), sql`ORDER BY ${ordering(filter)}`];
  const { has, savedName, height } = await columnsOf(sql`entries`, signal);
  const column = savedName("reversed_by");
  if (has("reverses")) {
    const join = sql`LEFT JOIN entries r ON r.reverses = entries.id AND r.charity = entries.charity`;
    return { statement: sql`SELECT entries.*, r.id AS ${quoted(column)} FROM entries ${join} WHERE ${where} ${order}` };
  }
  const entries = sql`entries FOR SYSTEM_TIME AS OF HEIGHT ${height}`;
  const statement = sql`SELECT * FROM ${entries} WHERE ${where} ${order}`;
  const funds = (await query(sql`SELECT fund FROM ${entries} WHERE ${scope} GROUP BY fund`)).rows.map(
    ({ fund }) => fund,
  );
  if (!funds.length) return { statement };
  const isReversal = sql`${fromFirstDay(sql`entries.fund IN (${sql.list(funds)})`, filter)}
    AND amount < 0 AND memo LIKE ${`${MEMO_PREFIX}%`}`;
  const reversals = new Map<bigint | undefined, Entry[]>();
  for (const row of (await query(sql`SELECT * FROM ${entries} WHERE ${isReversal}`)).rows) {
    reversals.set(namedId(row), [...(reversals.get(namedId(row)) ?? []), row]);
  }
  if (!reversals.size) return { statement };

  const reversedBy = (entry: Entry) => reversals.get(entry.id)?.find((row) => cancels(row, entry))?.id ?? null;
  // The grouping keeps an entry that was reversed twice from being listed twice.
  const joined = sql`SELECT entries.*, r.id AS ${quoted(column)} FROM entries LEFT JOIN (
      SELECT memo, fund, kind, amount, max(id) AS id, max(at) AS at FROM entries WHERE ${isReversal}
      GROUP BY memo, fund, kind, amount
    ) r ON r.memo = ${MEMO_PREFIX} || entries.id AND r.fund = entries.fund AND r.kind = entries.kind
      AND r.amount = -entries.amount AND r.at >= entries.at WHERE ${where} ${order}`;
  const withReversals = sql`SELECT * FROM ${entries} WHERE ${fromFirstDay(scope, filter)} AND (${where} OR ${isReversal}) ${order}`;
  return {
    statement,
    addition: {
      column,
      valueIn: (row) => reversedBy(row as unknown as Entry),
      joined,
      instead: { statement: withReversals, note: `It has no column ${column}, and lists the reversals themselves.` },
    },
  };
}

/** A reversal is never dated before its entry, and passes every other part of a filter that its entry passes. */
const fromFirstDay = (scope: Sql, filter: Filter) => condition(scope, { ...filter, until: undefined });
