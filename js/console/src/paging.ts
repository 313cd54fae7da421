// A page of a table begins after the last row of the page before, so a late page costs no more than the first.

import { type AnyRow, type Sql, sql } from "troth";
import { identifier, textOf } from "./values";

export const PAGE_ROWS = 50;

/** The values of these columns in a row, as a link holds them. */
export const placeOf = (row: AnyRow, names: string[]) => JSON.stringify(names.map((name) => textOf(row[name])));

/** The rows at that place. */
export function at(place: string | null, names: string[]): Sql {
  const terms = pairs(place, names).map(([name, value]) => sql`${identifier(name)} = ${value}`);
  return terms.reduce((all, term) => sql`${all} AND ${term}`, sql`TRUE`);
}

/** The rows after that place, in the order of `orderBy`. */
export function after(place: string | null, names: string[]): Sql {
  if (!place) return sql`TRUE`;
  return pairs(place, names).reduceRight((rest, [name, value]) => {
    const column = identifier(name);
    return sql`(${column} ${isDescending(name) ? sql`<` : sql`>`} ${value} OR (${column} = ${value} AND ${rest}))`;
  }, sql`FALSE`);
}

export function orderBy(names: string[]): Sql {
  return sql.list(names.map((name) => sql`${identifier(name)} ${isDescending(name) ? sql`DESC` : sql``}`));
}

/** The newest versions come first. */
const isDescending = (name: string) => name === "_since";

function pairs(place: string | null, names: string[]): [name: string, value: string][] {
  if (!place) return [];
  try {
    const values: unknown[] = JSON.parse(place);
    if (values.length === names.length) return names.map((name, n) => [name, String(values[n])]);
  } catch {}
  throw new Error("this link has been cut short or altered");
}
