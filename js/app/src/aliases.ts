// A proposal can add a column of any name to a table, and a row cannot have two fields of one name. So whatever the app
// selects beside a `*` gets a prefix, which is dropped again as the rows arrive.

import { type Column, type Sql, sql } from "troth";
import { hasMarks } from "./erasure";
import { witness } from "./lies";
import { markName } from "./mark-name";
import { trusted } from "./trust";

const PREFIX = "app:";

export const prefixed = (name: string) => PREFIX + name;
export const quoted = (name: string) => sql.raw(`"${name.replaceAll('"', '""')}"`);
export const VERSION = quoted(prefixed("version"));

/** The app's field takes the place of any column of its name. */
export function unprefixed<Row>(rows: Row[]): Row[] {
  const names = Object.keys(rows[0] ?? {}).filter((name) => name.startsWith(PREFIX));
  const own = (row: Row) => names.map((name) => [name.slice(PREFIX.length), row[name as keyof Row]]);
  return names.length ? rows.map((row) => ({ ...row, ...Object.fromEntries(own(row)) })) : rows;
}

/** A saved file has all of a table's columns, so there a name keeps its prefix if the table has that name too. */
export async function columnsOf(table: Sql, signal: AbortSignal) {
  const { columns, warrant } = await witness(trusted.phone.query(sql`SELECT * FROM ${table} LIMIT 1`, { signal }));
  const has = (wanted: string) => columns.some(({ name }) => name === wanted);
  const savedName = (name: string) => (has(name) ? prefixed(name) : name);
  // An entry's kind comes as text too, but is a label.
  const isFreeText = ({ name, type }: Column) => (type === "text" || type === "bytes") && name !== "kind";
  const erasable = (await hasMarks()) ? columns.filter(isFreeText) : [];
  /** They follow `alias.*`, so that a file tells an erased value from an empty one. */
  const marksOf = (alias: Sql) =>
    erasable.reduce((all, column) => {
      const mark = markName(column.name, columns.indexOf(column), savedName);
      return sql`${all}, erased_at(${alias}.${quoted(column.name)}) AS ${quoted(mark)}`;
    }, sql``);
  return { has, savedName, marksOf, height: warrant.asOf };
}
