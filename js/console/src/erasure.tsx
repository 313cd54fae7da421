// The one way to read a table's columns. SQL gives an erased value as empty, so each column that can be erased is read with its mark.

import { type AnyRow, type Column, type Sql, sql } from "troth";
import type { Table } from "troth/governance";
import { markName, moment } from "./from-app";
import { type GridColumn, plainColumn } from "./parts/grid";
import { identifier } from "./values";

/** The name of the mark of each column that has one, in a statement and in a saved file. */
function marksOf({ columns }: Table): Map<string, string> {
  const free = (name: string): string => (columns.some((one) => one.name === name) ? free(`_${name}`) : name);
  return new Map(
    columns.flatMap(({ name, isErasable }, place) => (isErasable ? [[name, markName(name, place, free)]] : [])),
  );
}

/** It stands for `*`. */
export const withMarks = (table: Table): Sql =>
  [...marksOf(table)].reduce(
    (all, [name, mark]) => sql`${all}, erased_at(${identifier(name)}) AS ${identifier(mark)}`,
    sql`*`,
  );

/** `columns` are those that `withMarks` has selected. */
export function markedColumns(table: Table, columns: Column[]): GridColumn<AnyRow>[] {
  const marks = marksOf(table);
  return columns.slice(0, columns.length - marks.size).map((column) => {
    const [plain, mark] = [plainColumn(column), marks.get(column.name)];
    function cell(row: AnyRow) {
      const at = mark && row[mark];
      return at instanceof Date ? <span class="tag pending">Erased on {moment(at)}</span> : plain.cell(row);
    }
    return { ...plain, cell };
  });
}
