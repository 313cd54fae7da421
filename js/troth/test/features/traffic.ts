// Writes that go on beside everything else, also while the chain stands still. Each adds 1 to a few rows of `lines`, so
// the heights of their receipts give that table's exact contents at every height.

import { setTimeout } from "node:timers/promises";
import { type Outcome, sql } from "troth";
import { keyOf, newPhone } from "./clients.js";
import type { Rows } from "./postgres.js";
import { Random } from "./random.js";

/** `golden/record_features.py` loads the same rows. */
export const LINES = 16_000;
export const wordsOf = (id: number) => `${id}-`.repeat(40);
export const linesAsCsv = () =>
  `id,words\n${Array.from({ length: LINES }, (_, id) => `${id},${wordsOf(id)}\n`).join("")}`;

export const CHANGED_LINES = "SELECT id, n FROM lines WHERE n > 0 ORDER BY id";

const WRITERS = [2, 3];
const ROWS_PER_WRITE = 3;

export class Traffic {
  readonly confirmed: { height: bigint; first: number }[] = [];
  readonly failures: string[] = [];
  readonly #inFlight = new Set<Promise<void>>();
  #writers: Promise<unknown>[] = [];
  #isOver = false;

  start(net: string, seed: number) {
    const write = (member: number) => this.#keepWriting(net, member, new Random(`${seed} writer ${member}`));
    this.#writers = WRITERS.map((member) => write(member).catch((error) => this.failures.push(`${error}`)));
  }

  async stop() {
    this.#isOver = true;
    await Promise.all(this.#writers);
  }

  /** The answer to CHANGED_LINES at a height that some server has reached. Each confirmed write counts just once. */
  async changedAt(height: bigint | number): Promise<Rows> {
    await Promise.all(this.#inFlight);
    const counts = Array<number>(LINES).fill(0);
    for (const { first } of this.confirmed.filter((write) => write.height <= height)) {
      for (let id = first; id < first + ROWS_PER_WRITE; id++) counts[id] = (counts[id] ?? 0) + 1;
    }
    return counts.flatMap((n, id) => (n > 0 ? [[`${id}`, `${n}`]] : []));
  }

  async #keepWriting(net: string, member: number, random: Random) {
    const [phone, key] = [await newPhone(net), await keyOf(net, member)];
    const write = async (first: number) => {
      const update = sql`UPDATE lines SET n = n + 1 WHERE id >= ${first} AND id < ${first + ROWS_PER_WRITE}`;
      let outcome: Outcome = await phone.write(key, update);
      while (outcome.status === "unknown" && !this.#isOver) outcome = await phone.submit(outcome.signed);
      if (outcome.status === "committed") this.confirmed.push({ height: outcome.height, first });
      else if ("reason" in outcome) this.failures.push(outcome.reason);
    };
    while (!this.#isOver) {
      // Half of the writes go to a few busy rows.
      const written = write(random.below(random.pick([10, LINES - ROWS_PER_WRITE])));
      this.#inFlight.add(written);
      await written.finally(() => this.#inFlight.delete(written));
      await setTimeout(random.below(100));
    }
  }
}
