import { PreciseDate } from "./precise-date.js";
import type { Warrant } from "./types.js";

/** The warrant in what a call into the core has returned, if it has one. */
export function warrantIn(result: unknown): Warrant | undefined {
  const value = result as { warrant?: Warrant; outcome?: { warrant?: Warrant } } | undefined;
  return value?.warrant ?? value?.outcome?.warrant;
}

/**
 * `AS OF` takes a whole second for its end, so a block that is dated on one is given as a microsecond later.
 * This must run in the page, since a worker's message would turn it into a plain `Date`.
 */
export function makeTimeExact(warrant: Pick<Warrant, "time"> | undefined): void {
  if (warrant && warrant.time.getTime() % 1000 === 0) {
    warrant.time = new PreciseDate(BigInt(warrant.time.getTime()) * 1000n + 1n);
  }
}
