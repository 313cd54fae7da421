import type { Draft } from "../core/core.js";
import { call, callUnless } from "./calling.js";
import { TrothError } from "./error.js";
import { type Key, signWith } from "./key.js";
import { whole } from "./reading.js";
import { Sql } from "./sql.js";
import type { AnyRow } from "./types.js";

/** Its queries all show one height, together with its own writes. No server hears of those before it is whole. */
export interface Transaction {
  /** Gives the statement's rows: none, if it is a write. After an error the transaction cannot commit. */
  run<Row = AnyRow>(statement: Sql): Promise<Row[]>;
}

/** Runs `body` in `draft`, and signs what it did. The write's timeout `began` by `clock` when the body ended. */
export async function drafted<T>(
  draft: Draft,
  key: Key,
  body: (transaction: Transaction) => T | Promise<T>,
  clock: { steady(): number },
  signal: AbortSignal | undefined,
): Promise<{ value: T; bytes: Uint8Array; began: number }> {
  // Statements run one after another. The first error ends them all.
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
      const rows = last.then(async () => {
        const { text, parameters } = Sql.spell(statement);
        const reading = call(() => draft.run(text, parameters));
        return reading ? (await whole<Row>(reading, statement, { signal })).rows : [];
      });
      last = rows;
      const finish = () => unfinished--;
      rows.then(finish, finish);
      return rows;
    },
  };

  try {
    const value = await body(transaction);
    isOpen = false;
    checkWhole();
    await last;
    const sign = (message: Uint8Array<ArrayBuffer>) => signWith(key, message);
    const began = clock.steady();
    const bytes = await callUnless(signal, (cancelled) => draft.sign(key.publicKey, sign, began, cancelled));
    checkWhole();
    return { value, bytes, began };
  } finally {
    isOpen = false;
    await last.catch(() => {});
    draft.free();
  }
}
