// The app's statements about funds, entries and keys. journal/app.md has the size of each one's proof.

import { type Sql, sql } from "troth";
import { prefixed, quoted, VERSION } from "./aliases";
import type { Ask, AskAsOf } from "./checked";
import { markInGroup, markOf, readable, shownName, type Text } from "./erasure";
import { money, signedMoney } from "./money";

/** The most values in one `IN`, so that a request stays small however long a list is. */
const BATCH_MAX = 400;

export type Kind = "donation" | "payment";

export interface Fund {
  id: bigint;
  charity: bigint;
  name: Text;
  charityName?: Text;
}

export interface Entry {
  id: bigint;
  charity: bigint;
  fund: bigint;
  kind: Kind;
  amount: bigint;
  at: Date;
  party: bigint;
  memo: Text;
  /** The form has these only on a network with names. */
  category?: bigint;
  country?: bigint;
  /** The entry that this one cancels. Only a schema with closed books has the column. */
  reverses?: bigint | null;
  /** The date of that entry. */
  reversed_at?: Date | null;
}

export interface Total {
  kind: Kind;
  count: bigint;
  sum: bigint;
}

/** A version of a row. Rows of the founding have no receipt, and so no writer. */
export interface Version {
  since: bigint;
  until: bigint | null;
  /** The blocks that wrote it, and that replaced or deleted it. */
  height: bigint;
  ended: bigint | null;
  writer: bigint | null;
  staff: string | null;
  written: Date | null;
}

/** What a charity has made of a key. */
export interface Grant {
  charity: bigint;
  staff: string;
  revoked: boolean;
}

export const fundName = ({ id, name }: Pick<Fund, "id" | "name">) => shownName(`Fund ${id}`, name);
export const kindName = (kind: string) => kind.charAt(0).toUpperCase() + kind.slice(1);
/** A proposal can add other kinds, and the app cannot know which way those move money. */
export const isInBalance = (kind: string) => kind === "donation" || kind === "payment";

/** An entry's amount, with the sign of what it does to its fund's balance. */
export function effect(kind: Kind, amount: bigint) {
  const change = kind === "payment" ? -amount : amount;
  return isInBalance(kind) ? { text: signedMoney(change), isIn: change > 0n } : { text: money(amount), isIn: false };
}

export const sumOf = (totals: Total[], kind: Kind) =>
  totals.reduce((all, total) => all + (total.kind === kind ? total.sum : 0n), 0n);
export const countOf = (totals: Total[]) => totals.reduce((all, total) => all + total.count, 0n);
export const balanceOf = (totals: Total[]) => sumOf(totals, "donation") - sumOf(totals, "payment");
export const balanceOfFund = (totals: (Total & { fund: bigint })[], id: bigint) =>
  balanceOf(totals.filter(({ fund }) => fund === id));

export const entryColumns = () => sql`*${markOf("memo")}`;
const fundColumns = () => sql`id, charity, name${markOf("name")}`;

export const ofFund = (fund: bigint) => sql`entries.fund = ${fund}`;
export const ofDonor = (donor: bigint) => sql`entries.party = ${donor} AND entries.kind = 'donation'`;

/** By charity, since a charity chooses its funds' ids and could put its own first. */
export const funds = (ask: Ask, limit?: number) =>
  ask<Fund>(
    (asOf) =>
      sql`SELECT ${fundColumns()} FROM funds ${asOf} ORDER BY charity, id ${limit ? sql`LIMIT ${limit}` : sql``}`,
  );

export const fundsOf = (ask: Ask, charity: bigint) =>
  ask<Fund>((asOf) => sql`SELECT ${fundColumns()} FROM funds ${asOf} WHERE charity = ${charity} ORDER BY id`);

export const fundsNumbered = async (ask: Ask, ids: bigint[]) =>
  ids.length
    ? ask<Fund>((asOf) => sql`SELECT ${fundColumns()} FROM funds ${asOf} WHERE id IN (${sql.list([...new Set(ids)])})`)
    : [];

export const charities = (ask: Ask) =>
  ask<{ charity: bigint; funds: bigint }>(
    (asOf) => sql`SELECT charity, count(*) AS funds FROM funds ${asOf} GROUP BY charity ORDER BY charity`,
  );

// Totals are grouped by kind, which entries_audit answers from summaries. `sum(...) FILTER (...) OVER ()` beside the
// rows would save a query, but sends every row.
const TOTAL = sql`kind, count(*) AS count, sum(amount) AS sum`;

export const totals = (ask: Ask, where: Sql) =>
  ask<Total>((asOf) => sql`SELECT ${TOTAL} FROM entries ${asOf} WHERE ${where} GROUP BY kind`);

export const totalsByFund = async (ask: Ask, ids: bigint[]) =>
  ids.length
    ? ask<Total & { fund: bigint }>(
        (asOf) => sql`SELECT fund, ${TOTAL} FROM entries ${asOf} WHERE fund IN (${sql.list(ids)}) GROUP BY fund, kind`,
      )
    : [];

/** A fund and its totals by month. As a join they take one round trip, on one connection. */
export async function overview(ask: Ask, id: bigint) {
  const rows = await ask<Fund & Total & { month: Date }>(
    (asOf) => sql`
    SELECT f.id, f.charity, f.name${markOf("f.name")}, month(at) AS month, ${TOTAL}
    FROM funds ${asOf} f LEFT JOIN entries e ON e.fund = f.id
    WHERE f.id = ${id} GROUP BY f.id, f.charity, f.name${markInGroup("f.name")}, month(at), kind`,
  );
  return { fund: rows[0] as Fund | undefined, totals: rows.filter(({ kind }) => kind !== null) };
}

export const entries = (ask: Ask, where: Sql, order: Sql, limit: number) =>
  ask<Entry & { version: bigint }>(
    (asOf) =>
      sql`SELECT ${entryColumns()}, _since AS ${VERSION} FROM entries ${asOf} WHERE ${where} ORDER BY ${order} LIMIT ${limit}`,
  );

export const entriesNumbered = (ask: Ask, ids: bigint[]) =>
  inBatches(ids, (list) =>
    ask<Entry>((asOf) => sql`SELECT ${entryColumns()} FROM entries ${asOf} WHERE id IN (${list})`),
  );

/** Newest first. `table` is `entries` or `funds`, which `marks` call `t`. */
export function everyVersion(table: Sql, id: bigint, marks: Sql, nameFor = prefixed) {
  const as = (name: keyof Version) => sql`AS ${quoted(nameFor(name))}`;
  return sql`
SELECT t.*${marks}, t._since ${as("since")}, t._until ${as("until")}, height(t._since) ${as("height")}, height(t._until) ${as("ended")},
  r.member ${as("writer")}, k.staff ${as("staff")}, r.at ${as("written")}
FROM ${table} FOR SYSTEM_TIME ALL t
LEFT JOIN troth_receipts r ON r._since = t._since
LEFT JOIN troth_keys FOR SYSTEM_TIME ALL k ON k.key = r.key
WHERE t.id = ${id} ORDER BY t._since DESC`;
}

/** It reads every version, and so must be the first statement of its question. */
export async function grantOf(ask: AskAsOf, publicKey: string): Promise<Grant | undefined> {
  const [row] = await ask<{ member: bigint; staff: string | null; until: bigint | null }>(
    () =>
      sql`SELECT member, staff, _until AS until FROM troth_keys FOR SYSTEM_TIME ALL WHERE key = ${`\\x${publicKey}`}`,
  );
  return row && { charity: row.member, staff: row.staff ?? "", revoked: row.until !== null };
}

export const isCharity = async (ask: Ask, charity: bigint) =>
  (await ask((asOf) => sql`SELECT member FROM troth_members ${asOf} WHERE member = ${charity}`)).length > 0;

export function insertion(entry: Entry): Sql {
  const { id, charity, fund, kind, amount, at, party, memo, category = 0n, country = 0n, reverses } = entry;
  const columns = sql`id, charity, fund, kind, amount, at, party, memo, category, country`;
  const values = sql.list([id, charity, fund, kind, amount, at, party, readable(memo) ?? "", category, country]);
  if (typeof reverses !== "bigint") return sql`INSERT INTO entries (${columns}) VALUES (${values})`;
  return sql`INSERT INTO entries (${columns}, reverses, reversed_amount, reversed_at)
      VALUES (${values}, ${sql.list([reverses, -amount, entry.reversed_at ?? null])})`;
}

/** It fails unless the charity still has `payeeCount` payees, since one that was added meanwhile may be the same. */
export const payeeInsertion = ({ charity, party }: Entry, name: string, payeeCount: bigint) => [
  sql`ASSERT (SELECT count(*) FROM payees WHERE charity = ${charity}) = ${payeeCount}`,
  sql`INSERT INTO payees (charity, id, name) VALUES (${sql.list([charity, party, name])})`,
];

export async function inBatches<Row>(
  values: bigint[],
  ask: (list: Sql, batch: bigint[]) => Promise<Row[]>,
): Promise<Row[]> {
  const [left, rows] = [[...new Set(values)], [] as Row[][]];
  while (left.length) {
    const batch = left.splice(0, BATCH_MAX);
    rows.push(await ask(sql.list(batch), batch));
  }
  return rows.flat();
}
