// Pairs entries with the reversals that cancel them. Under closed books a reversal names its entry in the column
// `reverses`. Without them only its memo does.

import { type Sql, sql } from "troth";
import type { Ask } from "./checked";
import { condition, type Filter, isWithinDates, ordering } from "./filter";
import { countOf, type Entry, entriesNumbered, inBatches, type Total, totals } from "./ledger";
import { witness } from "./lies";
import { parseNumber } from "./money";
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

/** The reversals that a filter's dates part from their entries. Each is given as a total of one row. */
export interface Parted {
  /** These are dated after the last day, and their entries pass the filter. */
  later: Total[];
  /** These pass the filter, and their entries are dated before the first day. */
  ofEarlier: Total[];
}

/** No index has the date of a reversal's entry, so this reads all reversals from the first day on, up to `rowsMax`. */
export async function partedBy(ask: Ask, scope: Sql, filter: Filter, rowsMax: number): Promise<Parted | "too many"> {
  const parted: Parted = { later: [], ofEarlier: [] };
  const where = fromFirstDay(scope, filter);
  const count = filter.since || filter.until ? await countReversals(ask, where) : 0n;
  if (!count) return parted;
  if (count > rowsMax) return "too many";

  const reversals = await ask<Entry>((asOf) => sql`SELECT * FROM entries ${asOf} WHERE ${where} AND amount < 0`);
  const undated = reversals.flatMap((reversal) => (reversal.reversed_at ? [] : (namedId(reversal) ?? [])));
  const entries = await entriesNumbered(ask, undated);
  for (const reversal of reversals) {
    const entryAt = reversal.reversed_at ?? entries.find((entry) => cancels(reversal, entry))?.at;
    const isListed = isWithinDates(reversal.at, filter);
    if (!entryAt || isWithinDates(entryAt, filter) === isListed) continue;
    parted[isListed ? "ofEarlier" : "later"].push({ kind: reversal.kind, count: 1n, sum: reversal.amount });
  }
  return parted;
}

/**
 * The statement of a saved file: every entry that passes the filter, with the id of its reversal in `reversed_by`.
 * Without closed books that join is made in the phone's memory, so it is left out if there is no reversal to find.
 */
export async function everyEntry(scope: Sql, filter: Filter, signal: AbortSignal): Promise<Sql> {
  const query = (statement: Sql) => witness(trusted.phone.query(statement, { signal }));
  const chosen = sql`WHERE ${condition(scope, filter)} ORDER BY ${ordering(filter)}`;
  const { columns } = await query(sql`SELECT * FROM entries LIMIT 1`);
  if (columns.some(({ name }) => name === "reverses")) {
    return sql`SELECT entries.*, r.id AS reversed_by FROM entries
      LEFT JOIN entries r ON r.reverses = entries.id AND r.charity = entries.charity ${chosen}`;
  }
  const reversals = sql`entries WHERE ${fromFirstDay(scope, filter)} AND amount < 0 AND memo LIKE ${`${MEMO_PREFIX}%`}`;
  if (!(await query(sql`SELECT id FROM ${reversals} LIMIT 1`)).rows.length) return sql`SELECT * FROM entries ${chosen}`;
  // The grouping keeps an entry that was reversed twice from being listed twice.
  return sql`SELECT entries.*, r.id AS reversed_by FROM entries LEFT JOIN (
      SELECT memo, fund, kind, amount, max(id) AS id, max(at) AS at FROM ${reversals} GROUP BY memo, fund, kind, amount
    ) r ON r.memo = ${MEMO_PREFIX} || entries.id AND r.fund = entries.fund AND r.kind = entries.kind
      AND r.amount = -entries.amount AND r.at >= entries.at ${chosen}`;
}

/** A reversal is never dated before its entry, and passes every other part of a filter that its entry passes. */
const fromFirstDay = (scope: Sql, filter: Filter) => condition(scope, { ...filter, until: undefined });
