// What a saved statement holds: every entry that passes the filter, its reversal, and the versions that were ended.

import { type Sql, sql, type Value } from "troth";
import { columnsOf, quoted } from "./aliases";
import { type Ask, atOneHeight } from "./checked";
import { VERSIONS_PER_BLOCK } from "./cutoffs";
import { condition, type Filter, fromFirstDay, ordering } from "./filter";
import type { Entry } from "./ledger";
import { isCounterpart, MEMO_PREFIX, namedId, strayReversals, withStrays } from "./reversals";
import { rewrites } from "./revisions";
import type { Past, Saved } from "./save";

export async function statementFile(
  scope: Sql,
  of: "fund" | "donor",
  filter: Filter,
  signal: AbortSignal,
): Promise<Saved> {
  const { has, savedName, marksOf } = await columnsOf(sql`entries`, signal);
  const ask = atOneHeight([], { signal, cached: false });
  await ask(() => sql`SELECT id FROM entries LIMIT 1`);
  const [columns, column] = [sql`entries.*${marksOf(sql`entries`)}`, savedName("reversed_by")];
  const [present, past] = await Promise.all([
    has("reverses")
      ? underClosedBooks(scope, filter, columns, column)
      : underOpenBooks(ask, scope, of, filter, columns, column),
    endedVersions(ask, scope, columns, savedName),
  ]);
  return { ...present, past };
}

function underClosedBooks(scope: Sql, filter: Filter, columns: Sql, column: string): Saved {
  const statement = sql`SELECT ${columns}, r.id AS ${quoted(column)} FROM entries
    LEFT JOIN entries r ON r.reverses = entries.id AND r.charity = entries.charity
    WHERE ${condition(scope, filter)} ORDER BY ${ordering(filter)}`;
  return { statement };
}

async function underOpenBooks(
  ask: Ask,
  scope: Sql,
  of: "fund" | "donor",
  filter: Filter,
  columns: Sql,
  column: string,
): Promise<Saved> {
  const strays = of === "donor" ? await strayReversals(ask, condition(scope, filter), Infinity) : [];
  const where = withStrays(condition(scope, filter), strays, filter);
  const order = sql`ORDER BY ${ordering(filter)}`;
  const entries = sql`entries FOR SYSTEM_TIME AS OF HEIGHT ${(await ask.lastVersion()) / VERSIONS_PER_BLOCK}`;
  const statement = sql`SELECT ${columns} FROM ${entries} WHERE ${where} ${order}`;
  const funds = await ask<Entry>((asOf) => sql`SELECT fund FROM entries ${asOf} WHERE ${scope} GROUP BY fund`);
  if (!funds.length) return { statement };
  const isReversal = sql`${fromFirstDay(sql`entries.fund IN (${sql.list(funds.map(({ fund }) => fund))})`, filter)}
    AND amount < 0 AND memo LIKE ${`${MEMO_PREFIX}%`}`;
  const reversals = new Map<bigint | undefined, Entry[]>();
  for (const row of await ask<Entry>((asOf) => sql`SELECT * FROM entries ${asOf} WHERE ${isReversal}`)) {
    reversals.set(namedId(row), [...(reversals.get(namedId(row)) ?? []), row]);
  }
  if (!reversals.size) return { statement };

  // An entry that was reversed twice is listed once, with the greater id. This function and the join must agree.
  function reversedBy(entry: Entry) {
    const own = reversals.get(entry.id)?.filter((row) => isCounterpart(row, entry)) ?? [];
    return own.some(({ at }) => at >= entry.at) ? own.reduce((a, b) => (a.id > b.id ? a : b)).id : null;
  }
  const joined = sql`SELECT ${columns}, r.id AS ${quoted(column)} FROM ${entries} LEFT JOIN (
      SELECT memo, fund, kind, amount, max(id) AS id, max(at) AS at FROM ${entries} WHERE ${isReversal}
      GROUP BY memo, fund, kind, amount
    ) r ON r.memo = ${MEMO_PREFIX} || entries.id AND r.fund = entries.fund AND r.kind = entries.kind
      AND r.amount = -entries.amount AND r.at >= entries.at WHERE ${where} ${order}`;
  const later = sql`${fromFirstDay(scope, filter)} AND ${isReversal}`;
  const withReversals = sql`SELECT ${columns} FROM ${entries} WHERE (${where}) OR (${later}) ${order}`;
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

/** As on the screen, no filter hides them. An ended version has its amount in a column of its own, so that no sum counts it. */
async function endedVersions(
  ask: Ask,
  scope: Sql,
  columns: Sql,
  savedName: (name: string) => string,
): Promise<Past | undefined> {
  const { found } = await rewrites(ask, scope, Number.MAX_SAFE_INTEGER, Infinity);
  if (!found.length) return undefined;
  const changed = new Set(
    found.flatMap(({ mark, after }) => (mark === "Changed" && after ? `${after.charity} ${after.id}` : [])),
  );
  const marks = new Map(found.map(({ version, entry, mark }) => [`${version} ${entry.id}`, mark]));
  const arrivals = found.filter(({ isArrival }) => isArrival);
  const each = (values: bigint[]) => sql.list([...new Set(values)]);
  const orMovedHere = arrivals.length
    ? sql`OR id IN (${each(arrivals.map(({ entry }) => entry.id))}) AND _until IN (${each(arrivals.map(({ version }) => version))})`
    : sql``;
  const [revision, formerAmount, ended] = [
    savedName("revision"),
    savedName("former_amount"),
    savedName("ended_in_block"),
  ];
  return {
    statement: sql`SELECT ${columns}, _until, height(_until) AS ${quoted(ended)} FROM entries FOR SYSTEM_TIME ALL
      WHERE _until <= ${await ask.lastVersion()} AND (${scope} ${orMovedHere}) ORDER BY _until DESC, id`,
    columns: [revision, formerAmount],
    ofPresent: (row) => (changed.has(`${row.charity} ${row.id}`) ? { [revision]: "changed" } : {}),
    ofEnded(row): Record<string, Value> {
      const what = marks.get(`${row._until} ${row.id}`) === "Deleted" ? "deleted" : "replaced";
      return { amount: null, [revision]: `${what} in block ${row[ended]}`, [formerAmount]: row.amount ?? null };
    },
  };
}
