import { callUnless, newHandle, tell } from "./calling.js";
import type { Engine, LastKnownStep, Statement, Step } from "./engine.js";
import { TrothError } from "./error.js";
import { toHex } from "./hex.js";
import { unpack } from "./rows.js";
import { Sql } from "./sql.js";
import type { Answer, Cancellable, Failure, LastKnown, Page, Progress } from "./types.js";
import { makeTimeExact } from "./warrant.js";

export interface PageOptions extends Cancellable {
  /** It is called after each reply but the last, so never for an answer of one reply. */
  onProgress?: (progress: Progress) => void;
  /**
   * Whether the query may go to the network's HTTP caches. Unless this is given, it goes there only if it compares no
   * column but those that `network.json` lists as public. Say `false` for a query that could identify its user.
   */
  cached?: boolean;
}

export interface QueryOptions extends PageOptions {
  // With this, anyone can check the answer again later, without a server. It is off because all the replies must then
  // be kept, and dating them can take one more request. Neither the gain nor that cost was measured. Turn it on for an
  // answer that will be shown to others. See journal/2027-01-05-evidence-names-its-query-and-date.md.
  keepProof?: boolean;
}

export async function whole<Row>(engine: Engine, statement: Sql, options: StepOptions): Promise<Answer<Row>> {
  const taken = await allSteps(engine, statement, options);
  const answer = answerOf<Row>(taken);
  return options.keepProof ? { ...answer, proof: proof(statement, taken) } : answer;
}

export async function wholeOrLastKnown<Row>(
  engine: Engine,
  statement: Sql,
  { signal, onProgress, cached }: PageOptions,
  lastKnown: Statement["lastKnown"],
): Promise<Answer<Row> | LastKnown<Row>> {
  let old: LastKnownStep | undefined;
  async function start(handle: number, spelt: Statement, cancelled: Promise<void>) {
    const step = await engine.startOrLastKnown(handle, { ...spelt, lastKnown }, cancelled);
    if (!step || !("lastKnown" in step)) return step;
    old = step;
    return undefined;
  }
  const taken = await allSteps(engine, statement, { signal, onProgress, cached, start });
  makeTimeExact(old?.lastKnown);
  return old ? { ...old, rows: rowsOf<Row>(old) } : answerOf(taken);
}

function answerOf<Row>(taken: Step[]): Answer<Row> {
  const last = taken.at(-1);
  if (!last?.warrant) throw new Error("an answer ended without a warrant");
  return { columns: last.columns, rows: taken.flatMap(rowsOf<Row>), warrant: last.warrant };
}

/** A write gives no rows unless it has `RETURNING`. */
export async function inTransaction<Row>(engine: Engine, statement: Sql, options: StepOptions) {
  return (await allSteps(engine, statement, options)).flatMap(rowsOf<Row>);
}

export async function* inPages<Row>(
  engine: Engine,
  statement: Sql,
  { signal, onProgress, cached }: PageOptions,
): AsyncGenerator<Page<Row>> {
  const untold: Failure[] = [];
  for await (const step of steps(engine, statement, { signal, onProgress, cached })) {
    const { columns, failures, warrant } = step;
    untold.push(...failures);
    if (step.rows.count === 0 && !warrant) continue;
    yield { columns, rows: rowsOf<Row>(step), failures: untold.splice(0), ...(warrant && { warrant }) };
  }
}

type StepOptions = QueryOptions & Pick<Statement, "draft" | "committedIn"> & { start?: Engine["start"] };

async function allSteps(engine: Engine, statement: Sql, options: StepOptions): Promise<Step[]> {
  const taken = [];
  for await (const step of steps(engine, statement, options)) taken.push(step);
  return taken;
}

/** Frees the query behind pages that their reader dropped without ending them. */
const abandoned = new FinalizationRegistry<[Engine, number]>(([engine, handle]) => tell(engine.close(handle)));

async function* steps(engine: Engine, statement: Sql, options: StepOptions) {
  const { signal, draft, committedIn, keepProof = false, onProgress, cached } = options;
  const spelt = { ...Sql.spell(statement), draft, committedIn, keepProof, cached };
  const start: Engine["start"] = options.start ?? ((...args) => engine.start(...args));
  const handle = newHandle();
  let step: Step | undefined;
  abandoned.register(spelt, [engine, handle], spelt);
  try {
    step = await callUnless(signal, (cancelled) => start(handle, spelt, cancelled));
    while (step) {
      // The step has aged on its way from the core, for long if the page was busy.
      if (step.warrant && step.warrant.ageMs > (step.maxAgeMs ?? Infinity)) {
        throw new TrothError("timeout", "the answer was older than maxAnswerAgeMs by the time that it was ready");
      }
      yield step;
      if (step.warrant) return;
      onProgress?.(step.progress);
      step = await callUnless(signal, (cancelled) => engine.next(handle, cancelled));
    }
  } finally {
    abandoned.unregister(spelt);
    if (!step?.warrant) tell(engine.close(handle));
  }
}

function rowsOf<Row>({ rows, columns }: Pick<Step, "rows" | "columns">): Row[] {
  return unpack(
    rows,
    columns.map((column) => column.name),
  );
}

/** It holds no rows. `troth verify` works them out again from the replies. */
function proof(statement: Sql, taken: Step[]): string {
  const { text, parameters } = Sql.spell(statement);
  const replies = taken.flatMap((step) => step.replies.map((reply) => ({ reply: toHex(reply) })));
  const dates = taken.flatMap(({ date }) => (date ? [{ date: toHex(date) }] : []));
  const query = { sql: text, parameters, planner: taken[0]?.planner, max_proof_bytes: taken[0]?.maxProofBytes };
  return [{ query }, ...replies, ...dates].map((line) => `${JSON.stringify(line)}\n`).join("");
}
