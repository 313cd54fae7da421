// Saving asks anew for every row. Nothing is handed over until the last page has been checked.

import { type Sql, TrothError, type Value } from "troth";
import { csvCell, csvLine } from "./csv";
import { download } from "./download";
import { note, witness } from "./lies";
import { trusted } from "./trust";

const PAST_REMARK = "Entries were changed or deleted, and the file ends with their earlier versions.";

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
  past?: Past;
}

type Row = Record<string, Value>;

/** The versions that were changed or deleted. They follow the present rows. */
export interface Past {
  statement: Sql;
  /** The columns that a CSV file gains, and what they and the others then hold. */
  columns: string[];
  ofPresent(row: Row): Row;
  ofEnded(row: Row): Row;
}

interface Done {
  rows: number;
  remark?: string;
}

export async function saveCsv(
  name: string,
  { statement, addition, past }: Saved,
  signal: AbortSignal,
  progress: (rows: number) => void,
): Promise<Done> {
  // The byte order mark tells spreadsheets that this is UTF-8.
  const parts: BlobPart[] = ["\ufeff"];
  let columns: string[] = [];
  let rows = 0;
  /** Returns the block that the rows are of. */
  async function write(statement: Sql, complete: (row: Row) => Row) {
    let block = 0n;
    for await (const page of trusted.phone.pages<Row>(statement, { signal, cached: false })) {
      if (!columns.length) {
        columns = [
          ...page.columns.map(({ name }) => name),
          ...(addition ? [addition.column] : []),
          ...(past?.columns ?? []),
        ];
        parts.push(csvLine(columns));
      }
      for (const row of page.rows) Object.assign(row, complete(row));
      parts.push(new Blob(page.rows.map((row) => csvLine(columns.map((column) => csvCell(column, row[column]))))));
      rows += page.rows.length;
      progress(rows);
      note(page.warrant ?? page);
      block = page.warrant?.asOf ?? block;
    }
    return block;
  }
  try {
    const block = await write(statement, (row) => ({
      ...(addition && { [addition.column]: addition.valueIn(row) }),
      ...past?.ofPresent(row),
    }));
    if (past) await write(past.statement, past.ofEnded);
    download(`${name}-block-${block}.csv`, new Blob(parts, { type: "text/csv" }));
  } catch (error) {
    note(error);
    throw error;
  }
  return { rows, remark: past && PAST_REMARK };
}

export async function saveProof(
  name: string,
  { statement, addition, past }: Saved,
  signal: AbortSignal,
): Promise<Done> {
  const prove = (statement: Sql) => witness(trusted.phone.query(statement, { signal, keepProof: true, cached: false }));
  const remarks = past ? [PAST_REMARK] : [];
  const present = await prove(addition?.joined ?? statement).catch((error) => {
    if (!addition || !(error instanceof TrothError && error.message.includes("bytes of memory"))) throw error;
    remarks.push(addition.instead.note);
    return prove(addition.instead.statement);
  });
  const answers = past ? [present, await prove(past.statement)] : [present];
  const proofs = answers.map(({ proof = "" }) => proof);
  download(`${name}-block-${present.warrant.asOf}.proof`, new Blob(proofs, { type: "application/octet-stream" }));
  return { rows: answers.reduce((all, { rows }) => all + rows.length, 0), remark: remarks.join(" ") };
}
