// The core traps when it runs out of memory. It mostly runs in microtasks, where a trap would reach no caller, and in
// Node would end the process. So every entry to it is guarded, and after a trap none is made again.

import load from "../core/core.js";
import type { Engine } from "./engine.js";
import { TrothError } from "./error.js";

export let trap: Error | undefined;
export const trapListeners = new Set<(trap: Error) => void>();

let depth = 0;

function guarded(entry: (...args: unknown[]) => unknown) {
  return (...args: unknown[]) => {
    depth++;
    try {
      const result = trap ?? entry(...args);
      if (!trap) return result;
    } catch (error) {
      // The second is a stack that has overflowed.
      if (!trap && (error instanceof WebAssembly.RuntimeError || error instanceof RangeError)) {
        trap = error;
        for (const listener of trapListeners) listener(error);
      }
      if (!trap || depth > 1) throw error;
    } finally {
      depth--;
    }
    // The generated code reads this as no value and no error, and so stores nothing.
    return [0, 0, 0];
  };
}

/** `crates/wasm/glue` has the generated code pass its exports through `guard`. */
export function loadGuarded(module: Parameters<typeof load>[0]) {
  const guard = (exports: object) =>
    Object.fromEntries(
      Object.entries(exports).map(([name, value]) => [name, typeof value === "function" ? guarded(value) : value]),
    );
  return Object.assign(load, { guard })(module);
}

/** For a core on the calling thread, which cannot be replaced. After a trap its calls fail, also those under way. */
export function failingOnTrap(engine: Engine): Engine {
  const call = (method: keyof Engine, args: unknown[]) =>
    new Promise((resolve, reject) => {
      const fail = ({ message }: Error) =>
        reject(new TrothError("unsupported", `the verifier failed, so start this page or program again: ${message}`));
      if (trap) return fail(trap);
      trapListeners.add(fail);
      const work: Promise<unknown> = Reflect.apply(engine[method], engine, args);
      work.then(resolve, reject).then(() => trapListeners.delete(fail));
    });
  const get = (_: unknown, method: keyof Engine) =>
    method in engine ? (...args: unknown[]) => call(method, args) : undefined;
  return new Proxy({}, { get }) as Engine;
}
