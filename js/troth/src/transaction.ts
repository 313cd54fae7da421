import { callUnless, newHandle, tell } from "./calling.js";
import type { Engine } from "./engine.js";
import { TrothError } from "./error.js";
import type { Key } from "./key.js";
import { inTransaction } from "./reading.js";
import { Sql } from "./sql.js";
import type { AnyRow } from "./types.js";

const ROLLBACK_TO = /^\s*rollback\s+(\w+\s+)?to\b/i;

/** Its queries all show one height, together with its own writes. No server hears of those before it is whole. */
export interface Transaction {
  /** Gives the rows of a query, or of a write's `RETURNING`. After an error only `ROLLBACK TO` a savepoint can run. */
  run<Row = AnyRow>(statement: Sql): Promise<Row[]>;
}

/**
 * Runs `body` in a new transaction, and signs what it did. The write's timeout `began` when the body ended.
 * `checkWhole` throws if a statement has come too late, so call it at the last moment at which nothing need be sent.
 */
export async function drafted<T>(
  engine: Engine,
  { publicKey, secret }: Key,
  body: (transaction: Transaction) => T | Promise<T>,
  { signal, forEffect = false }: { signal?: AbortSignal; forEffect?: boolean },
): Promise<{ value: T; bytes: Uint8Array; began: number; checkWhole: () => void }> {
  const draft = { handle: newHandle(), key: { publicKey, secret }, forEffect };
  // Statements run one after another. An error ends them all, up to a rollback to a savepoint.
  let last: Promise<unknown> = Promise.resolve();
  let [isOpen, unfinished] = [true, 0];
  // Work that the body left running may have more to say, and half of a transfer must not commit.
  const checkWhole = () => {
    if (unfinished > 0) throw new TrothError("invalid", "a transaction must await each of its statements");
  };
  const transaction: Transaction = {
    run<Row>(statement: Sql) {
      unfinished++;
      if (!isOpen) return Promise.reject(new TrothError("invalid", "this transaction has ended"));
      const ready = last.catch((error) => (ROLLBACK_TO.test(Sql.spell(statement).text) ? 0 : Promise.reject(error)));
      const rows = ready.then(() => inTransaction<Row>(engine, statement, { signal, draft }));
      last = rows;
      const finish = () => unfinished--;
      rows.then(finish, finish);
      return rows;
    },
  };

  try {
    const value = await body(transaction);
    // A body such as `lines.map(async ...)` hands back its unfinished work, which belongs to the transaction.
    if (Array.isArray(value)) await Promise.all(value.filter((item) => item instanceof Promise));
    isOpen = false;
    checkWhole();
    await last;
    const began = performance.now();
    const bytes = await callUnless(signal, (cancelled) => engine.sign(draft, cancelled));
    return { value, bytes, began, checkWhole };
  } finally {
    isOpen = false;
    await last.catch(() => {});
    tell(engine.close(draft.handle));
  }
}
