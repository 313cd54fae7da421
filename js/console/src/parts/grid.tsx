import type { ComponentChildren } from "preact";
import type { AnyRow, Column, Value } from "troth";
import { isNumeric, textOf } from "../values";
import { Codes, hasSpecialLetters } from "./spelt";

const CELL_LENGTH_MAX = 140;

export interface GridColumn<Row> {
  name: string;
  isNumeric?: boolean;
  cell(row: Row): ComponentChildren;
}

export function Grid<Row>({ label, columns, rows }: { label: string; columns: GridColumn<Row>[]; rows: Row[] }) {
  if (rows.length === 0) return <p class="card empty">There are no rows.</p>;
  const kind = (column: GridColumn<Row>) => (column.isNumeric ? "number" : undefined);
  return (
    // biome-ignore lint/a11y/noNoninteractiveTabindex: a keyboard must be able to scroll it.
    <section class="grid" aria-label={label} tabIndex={0}>
      <table>
        <thead>
          <tr>
            {columns.map((column) => (
              <th scope="col" class={kind(column)}>
                <bdi>{column.name}</bdi>
              </th>
            ))}
          </tr>
        </thead>
        <tbody>
          {rows.map((row) => (
            <tr>
              {columns.map((column) => (
                <td class={kind(column)}>{column.cell(row)}</td>
              ))}
            </tr>
          ))}
        </tbody>
      </table>
    </section>
  );
}

export function plainColumn(column: Column): GridColumn<AnyRow> {
  return { name: column.name, isNumeric: isNumeric(column), cell: (row) => <Shown value={row[column.name]} /> };
}

function Shown({ value }: { value: Value | undefined }) {
  if (value === null) return <i class="quiet small">NULL</i>;
  const text = textOf(value);
  const [isLong, isSpecial] = [text.length > CELL_LENGTH_MAX, hasSpecialLetters(text)];
  if (isLong || isSpecial) {
    return (
      <details>
        <summary>
          {isLong ? <bdi>{text.slice(0, 40)}…</bdi> : <bdi class="text">{text}</bdi>}
          {isSpecial && <i class="quiet small"> special letters</i>}
        </summary>
        {isLong && <bdi class="text">{text}</bdi>}
        <Codes text={text} />
      </details>
    );
  }
  return <bdi class={value instanceof Uint8Array ? "bytes" : typeof value === "string" ? "text" : ""}>{text}</bdi>;
}
