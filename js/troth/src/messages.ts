// What a page and its worker post to each other.

import type { Engine } from "./engine.js";

export type ToWorker =
  /** The first message. The page compiles the core, because a page can start that download earlier. */
  | { module: WebAssembly.Module; restUrl: string }
  | { call: number; engine: number; method: keyof Engine; args: unknown[] }
  | { cancel: number }
  | { drop: number };

/** The worker posts `"ready"` once the core is loaded, and then one of these for each call. */
export type Reply = { call: number; took: Elapsed } & ({ value: unknown } | { thrown: unknown });

/** The steady clock stops while a device sleeps and the wall clock can be set back, so time is measured by both. */
export interface Elapsed {
  steadyMs: number;
  wallMs: number;
}

export function stopwatch(): () => Elapsed {
  const steady = performance.now();
  const wall = Date.now();
  return () => ({ steadyMs: performance.now() - steady, wallMs: Date.now() - wall });
}
