import type { Reading } from "../core/core.js";
import { callUnless } from "./calling.js";
import { TrothError } from "./error.js";
import { toHex } from "./hex.js";
import { Sql } from "./sql.js";
import type { Answer, Cancellable, Column, Failure, Page, Value, Warrant } from "./types.js";

export interface QueryOptions extends Cancellable {
  keepProof?: boolean;
}

/** What one reply has added to an answer, which may be no rows. */
interface Step<Row> extends Page<Row> {
  /** Those that have become part of the answer, if they are kept. */
  replies: Uint8Array[];
  /** Proves the date of the state that the answer shows, if the answer's own header is later. */
  date?: Uint8Array;
}

export async function whole<Row>(reading: Reading, statement: Sql, options: QueryOptions): Promise<Answer<Row>> {
  const taken: Step<Row>[] = [];
  for await (const step of steps<Row>(reading, options)) {
    taken.push(step);
    if (!step.warrant) continue;
    const answer = { columns: step.columns, rows: taken.flatMap(({ rows }) => rows), warrant: step.warrant };
    return options.keepProof ? { ...answer, proof: proof(statement, taken) } : answer;
  }
  throw new Error("an answer ended without a warrant");
}

export async function* inPages<Row>(reading: Reading, { signal }: Cancellable): AsyncGenerator<Page<Row>> {
  const untold: Failure[] = [];
  for await (const { columns, rows, failures, warrant } of steps<Row>(reading, { signal })) {
    untold.push(...failures);
    if (rows.length === 0 && !warrant) continue;
    yield { columns, rows, failures: untold.splice(0), ...(warrant && { warrant }) };
  }
}

async function* steps<Row>(reading: Reading, { signal, keepProof = false }: QueryOptions): AsyncGenerator<Step<Row>> {
  try {
    const columns: Column[] = reading.columns();
    const names = columns.map((column) => column.name);
    const twice = names.find((name, n) => names.indexOf(name) < n);
    if (twice) throw new TrothError("invalid", `two columns are called ${twice}; give one another name with AS`);
    const named = namer<Row>(names);

    for (let isWhole = false; !isWhole; ) {
      const step: { rows: Value[][]; replies: Uint8Array[]; failures: Failure[]; warrant?: Warrant } = await callUnless(
        signal,
        (cancelled) => reading.next(keepProof, cancelled),
      );
      isWhole = step.warrant !== undefined;
      yield { ...step, columns, rows: step.rows.map(named) };
    }
  } finally {
    reading.free();
  }
}

/** Copying a blank row is several times as quick as building each, and is safe for a column called `__proto__`. */
function namer<Row>(names: string[]): (values: Value[]) => Row {
  const blank: Record<string, unknown> = Object.fromEntries(names.map((name) => [name, null]));
  return (values) => {
    const row = { ...blank };
    names.forEach((name, n) => {
      row[name] = values[n];
    });
    return row as Row;
  };
}

/** It holds no rows. `troth verify` works them out again from the replies. */
function proof(statement: Sql, taken: Step<unknown>[]): string {
  const { text, parameters } = Sql.spell(statement);
  const replies = taken.flatMap((step) => step.replies.map((reply) => ({ reply: toHex(reply) })));
  const dates = taken.flatMap(({ date }) => (date ? [{ date: toHex(date) }] : []));
  return [{ query: { sql: text, parameters } }, ...replies, ...dates]
    .map((line) => `${JSON.stringify(line)}\n`)
    .join("");
}
