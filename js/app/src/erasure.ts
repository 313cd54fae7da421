// The one way to read a text of the ledger. SQL gives an erased text as empty, which a writer may also have left it. So a
// statement selects the text's mark too, and an erased one then arrives as an `Erased`, which passes for no string.

import { type Sql, sql } from "troth";
import { trusted } from "./trust";
import { day } from "./words";

/** It is plain data, so that the phone can store it. */
export interface Erased {
  erasedAt: Date;
}

export type Text = string | Erased;

const MARK = "erased:";

export const isErased = (text?: Text): text is Erased => typeof text === "object";
export const isSameText = (a?: Text, b?: Text) => a === b || (isErased(a) && isErased(b));
/** What may be searched or compared. */
export const readable = (text?: Text) => (isErased(text) ? undefined : text);

export const erasedOn = ({ erasedAt }: Erased) => `erased on ${day(erasedAt)}`;
export const shownMemo = (memo: Text) => (isErased(memo) ? `(Memo ${erasedOn(memo)})` : memo);
/** `number` is such as "Fund 7". It stands in for a name that is erased or blank. */
export const shownName = (number: string, name: Text = "") =>
  isErased(name) ? `${number} (name ${erasedOn(name)})` : name.trim() || number;

let knownToHaveMarks = false;

/**
 * Whether the newest answer's schema has a column that can be erased. Marks are never dropped. Reading them takes the
 * second part of the verifier, which a network without any spares its donors.
 */
export async function hasMarks(): Promise<boolean> {
  knownToHaveMarks ||= new TextDecoder().decode(await trusted.phone.catalogue()).includes("_erased_at");
  return knownToHaveMarks;
}

/** It follows the list of columns in a statement that `readingMarks` runs. `column` may have its table's alias. */
export const markOf = (column: string): Sql =>
  sql.raw(knownToHaveMarks ? `, erased_at(${column}) AS "${MARK}${column.split(".").at(-1)}"` : "");
/** It follows that column in a `GROUP BY`. */
export const markInGroup = (column: string): Sql => sql.raw(knownToHaveMarks ? `, erased_at(${column})` : "");

/** `query` must build its statement anew, since the first answer to have an erased text may also bring the first marks. */
export async function readingMarks<Answer extends { rows: unknown[] }>(query: () => Promise<Answer>): Promise<Answer> {
  const [wasMarked, answer] = [knownToHaveMarks, await query()];
  const rows = answer.rows as Record<string, unknown>[];
  if (!wasMarked && rows.some((row) => Object.values(row).includes("")) && (await hasMarks())) {
    return readingMarks(query);
  }
  for (const mark of Object.keys(rows[0] ?? {}).filter((name) => name.startsWith(MARK))) {
    for (const row of rows) {
      if (row[mark]) row[mark.slice(MARK.length)] = { erasedAt: row[mark] };
      delete row[mark];
    }
  }
  return answer;
}

/** How many values the network has erased. A copy of a text is good for as long as this stays the same. */
export async function erasureCount(ask: <Row>(statement: (asOf: Sql) => Sql) => Promise<Row[]>): Promise<bigint> {
  if (!(await hasMarks()) || !(await trusted.phone.hasTable("troth_erasures"))) return 0n;
  const [all] = await ask<{ count: bigint }>((asOf) => sql`SELECT count(*) AS count FROM troth_erasures ${asOf}`);
  return all?.count ?? 0n;
}
