import { callUnless, newHandle, tell } from "./calling.js";
import type { Engine } from "./engine.js";
import { unpack } from "./rows.js";
import { Sql } from "./sql.js";
import type { Cancellable, Column } from "./types.js";

export interface WatchOptions extends Cancellable {
  /** Begin with the changes above this height, and not with those from now on. */
  after?: bigint;
  /** The history that `after` is of. A stored height needs it once the network has restarted. */
  history?: string;
}

/** What one block did to a query's rows. A row that it changed is in both lists. */
export interface RowChange<Row> {
  height: bigint;
  added: Row[];
  removed: Row[];
  /** Set if it erased a value in a column that the query reads. A subscriber that keeps rows must then read them again. */
  erased?: true;
}

/** A loop over it throws if no server proves what has happened. Another loop then goes on where that one ended. */
export interface Subscription<Row> extends AsyncIterableIterator<RowChange<Row>> {
  readonly columns: Column[];
  /** Every change up to this height has been handed over, and none above it. Watch `after` it to resume. */
  readonly height: bigint;
  /** The name of the history that its heights are of. Keep it with `height`, and give both to resume. */
  readonly history: string;
}

/** Nothing runs between calls of `next`, so a subscription needs no closing. This frees its memory in the core. */
const dropped = new FinalizationRegistry<[Engine, number]>(([engine, handle]) => tell(engine.close(handle)));

export async function subscribe<Row>(
  engine: Engine,
  statement: Sql,
  { after, history, signal }: WatchOptions,
): Promise<Subscription<Row>> {
  const [handle, spelt] = [newHandle(), Sql.spell(statement)];
  const started = await callUnless(signal, (cancelled) => engine.watch(handle, spelt, after, history, cancelled));
  const names = started.columns.map((column) => column.name);
  let { height } = started;
  let turn: Promise<unknown> = Promise.resolve();

  async function nextChange(): Promise<IteratorResult<RowChange<Row>>> {
    for (;;) {
      const { change, ...polled } = await callUnless(signal, (cancelled) => engine.poll(handle, cancelled));
      height = polled.height;
      if (!change) continue;
      const [added, removed] = [unpack<Row>(change.added, names), unpack<Row>(change.removed, names)];
      return { done: false, value: { height: change.height, added, removed, ...(change.erased && { erased: true }) } };
    }
  }

  dropped.register(nextChange, [engine, handle]);
  const subscription: Subscription<Row> = {
    columns: started.columns,
    history: started.history,
    get height() {
      return height;
    },
    next() {
      const result = turn.then(nextChange);
      turn = result.catch(() => {});
      return result;
    },
    [Symbol.asyncIterator]: () => subscription,
  };
  return subscription;
}
