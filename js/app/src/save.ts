// Saving asks anew for every row. Nothing is handed over until the last page has been checked.

import { type Sql, TrothError, type Value } from "troth";
import { csvCell, csvLine } from "./csv";
import { note, witness } from "./lies";
import { trusted } from "./trust";

export interface Saved {
  statement: Sql;
  /** A further column, which only a join in the phone's memory could give. */
  addition?: {
    column: string;
    valueIn(row: Record<string, Value>): Value;
    /** The statement with that join, since a proof covers only what a statement gives. */
    joined: Sql;
    /** What is proven if there are too many rows for that, and how it differs. */
    instead: { statement: Sql; note: string };
  };
}

interface Done {
  rows: number;
  remark?: string;
}

export async function saveCsv(
  name: string,
  { statement, addition }: Saved,
  signal: AbortSignal,
  progress: (rows: number) => void,
): Promise<Done> {
  // The byte order mark tells spreadsheets that this is UTF-8.
  const parts: BlobPart[] = ["\ufeff"];
  let [rows, block] = [0, 0n];
  try {
    for await (const page of trusted.phone.pages<Record<string, Value>>(statement, { signal })) {
      const columns = page.columns.map(({ name }) => name);
      if (addition) {
        columns.push(addition.column);
        for (const row of page.rows) row[addition.column] = addition.valueIn(row);
      }
      if (parts.length === 1) parts.push(csvLine(columns));
      parts.push(new Blob(page.rows.map((row) => csvLine(columns.map((column) => csvCell(column, row[column]))))));
      rows += page.rows.length;
      progress(rows);
      note(page.warrant ?? page);
      block = page.warrant?.asOf ?? block;
    }
  } catch (error) {
    note(error);
    throw error;
  }
  download(`${name}-block-${block}.csv`, new Blob(parts, { type: "text/csv" }));
  return { rows };
}

export async function saveProof(name: string, { statement, addition }: Saved, signal: AbortSignal): Promise<Done> {
  try {
    return { rows: await prove(name, addition?.joined ?? statement, signal) };
  } catch (error) {
    if (!addition || !(error instanceof TrothError && error.message.includes("bytes of memory"))) throw error;
    return { rows: await prove(name, addition.instead.statement, signal), remark: addition.instead.note };
  }
}

async function prove(name: string, statement: Sql, signal: AbortSignal) {
  const { rows, warrant, proof = "" } = await witness(trusted.phone.query(statement, { signal, keepProof: true }));
  download(`${name}-block-${warrant.asOf}.proof`, new Blob([proof], { type: "application/octet-stream" }));
  return rows.length;
}

export function download(name: string, contents: Blob) {
  const href = URL.createObjectURL(contents);
  Object.assign(document.createElement("a"), { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}
