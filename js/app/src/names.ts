// The names of charities, payees and categories, from the tables of names.sql. A network without those has only numbers.
//
// A charity writes these names itself. So an entry shows the name that held when it was written, even on a network that
// lets names change, and a name that was given afterwards is marked.

import { type Sql, sql, TrothError } from "troth";
import type { Ask, AskAsOf } from "./checked";
import { isSameText, markOf, type Text } from "./erasure";
import { type Entry, type Fund, inBatches } from "./ledger";
import { trusted } from "./trust";

export interface Name {
  id: bigint;
  name: Text;
}

/** What a payee or a category is called in one entry. */
export interface Naming {
  name: Text;
  /** Whether it had no name yet when the entry was written. */
  isLate?: boolean;
  /** Its newest name, if that is another. */
  now?: Text;
}

export interface EntryNames {
  payee?: Naming;
  category?: Naming;
}

/** What a staff phone keeps of its charity's names, so that it can record offline. Payees are oldest first. */
export interface Choices {
  payees: (Name & { since: bigint })[];
  categories: Name[];
}

type Table = "charities" | "payees" | "categories";
type Written = Entry & { version: bigint };
type NameVersion = Name & { charity: bigint; since: bigint };

const nameColumns = () => sql`id, name${markOf("name")}`;

/** Like all that follows, it is current only after the question's first answer. */
export const hasNames = () => trusted.phone.hasTable("payees");

export async function charityNames(ask: Ask, ids: bigint[]): Promise<Map<bigint, Text>> {
  const rows = await ifThereIs("charities", (table) =>
    inBatches(ids, (list) =>
      ask<Name>((asOf) => sql`SELECT ${nameColumns()} FROM ${table} ${asOf} WHERE id IN (${list})`),
    ),
  );
  return new Map(rows.map(({ id, name }) => [id, name]));
}

/** The present names of some of one charity's payees. */
export async function payeeNames(ask: Ask, charity: bigint, ids: bigint[]): Promise<Map<bigint, Text>> {
  const rows = await ifThereIs("payees", (table) =>
    inBatches(ids, (list) =>
      ask<Name>(
        (asOf) => sql`SELECT ${nameColumns()} FROM ${table} ${asOf} WHERE charity = ${charity} AND id IN (${list})`,
      ),
    ),
  );
  return new Map(rows.map(({ id, name }) => [id, name]));
}

export async function withCharityNames(ask: Ask, funds: Fund[]): Promise<Fund[]> {
  const owners = funds.map(({ charity }) => charity);
  const names = await charityNames(ask, owners);
  return funds.map((fund) => ({ ...fund, charityName: names.get(fund.charity) }));
}

/** A charity's name, and each other one that it has had, newest first. */
export async function namesOfCharity(ask: Ask, id: bigint) {
  const [present, rows] = await Promise.all([
    charityNames(ask, [id]),
    ifThereIs("charities", (table) =>
      ask.history<Name>(
        (last) =>
          sql`SELECT ${nameColumns()} FROM ${table} FOR SYSTEM_TIME ALL WHERE id = ${id} AND _since <= ${last} ORDER BY _since DESC`,
      ),
    ),
  ]);
  const name = present.get(id);
  const names = rows.map((row) => row.name);
  const isFirst = (one: Text, place: number) => names.findIndex((other) => isSameText(one, other)) === place;
  return { name, former: names.filter((other, place) => isFirst(other, place) && !isSameText(other, name)) };
}

/** `version` is that of each entry's own write. */
export async function withNames<Row extends Written>(ask: Ask, rows: Row[]): Promise<(Row & { names: EntryNames })[]> {
  const [payeeOf, categoryOf] = await Promise.all([
    namings(ask, "payees", rows, ({ kind, party }) => (kind === "payment" && party ? party : undefined)),
    namings(ask, "categories", rows, ({ category }) => category),
  ]);
  return rows.map((row) => ({ ...row, names: { payee: payeeOf(row), category: categoryOf(row) } }));
}

export async function choicesOf(ask: Ask, charity: bigint, known: Choices["payees"]): Promise<Choices | undefined> {
  if (!(await hasNames())) return undefined;
  const [payees, categories] = await Promise.all([
    presentPayees(ask, charity, known),
    ifThereIs("categories", (table) =>
      ask<Name>((asOf) => sql`SELECT ${nameColumns()} FROM ${table} ${asOf} WHERE charity = ${charity} ORDER BY id`),
    ),
  ]);
  return { payees, categories };
}

/** A charity may have thousands of payees, so it asks only for those that were named after the `known` ones. */
export async function presentPayees(ask: AskAsOf, charity: bigint, known: Choices["payees"] = []) {
  const last = known.at(-1);
  const isNew = last ? sql`AND _since > ${last.since}` : sql``;
  const added = await ifThereIs("payees", (table) =>
    ask<Name & { since: bigint }>(
      (asOf) =>
        sql`SELECT ${nameColumns()}, _since AS since FROM ${table} ${asOf} WHERE charity = ${charity} ${isNew} ORDER BY _since`,
    ),
  );
  const renamed = new Set(added.map(({ id }) => id));
  return [...known.filter(({ id }) => !renamed.has(id)), ...added];
}

async function namings(ask: Ask, name: Table, rows: Written[], idOf: (entry: Entry) => bigint | undefined) {
  const ofCharity = (table: Sql, charity: bigint) =>
    inBatches(
      rows.flatMap((row) => (row.charity === charity ? (idOf(row) ?? []) : [])),
      (ids) =>
        ask.history<NameVersion>(
          (last) => sql`
          SELECT charity, ${nameColumns()}, _since AS since FROM ${table} FOR SYSTEM_TIME ALL
          WHERE charity = ${charity} AND id IN (${ids}) AND _since <= ${last} ORDER BY _since`,
        ),
    );
  const charities = [...new Set(rows.map(({ charity }) => charity))];
  const versions = await ifThereIs(name, async (table) =>
    (await Promise.all(charities.map((charity) => ofCharity(table, charity)))).flat(),
  );
  return (entry: Written): Naming | undefined => {
    const own = versions.filter(({ charity, id }) => charity === entry.charity && id === idOf(entry));
    const [then, now] = [own.findLast(({ since }) => since <= entry.version) ?? own[0], own.at(-1)?.name];
    return (
      then && { name: then.name, isLate: then.since > entry.version, now: isSameText(now, then.name) ? undefined : now }
    );
  };
}

/** A network may have a table of its own by this name, with other columns. That holds no names either. */
async function ifThereIs<Row>(table: Table, read: (table: Sql) => Promise<Row[]>): Promise<Row[]> {
  try {
    return (await trusted.phone.hasTable(table)) ? await read(sql.raw(table)) : [];
  } catch (error) {
    if (error instanceof TrothError && error.kind === "invalid") return [];
    throw error;
  }
}
