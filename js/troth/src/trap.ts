// The core traps when it runs out of memory. It mostly runs in microtasks, where a trap would reach no caller, and in
// Node would end the process. So every entry to it is guarded, and after a trap none is made again.

import { type Core, type InitInput, newCore } from "../core/core.js";
import type { Engine } from "./engine.js";
import { TrothError } from "./error.js";
import { Rest, type RestSource } from "./rest.js";

/** One copy of the core, with its own memory. */
export interface Instance {
  Core: typeof Core;
  rest: Rest;
  trap?: Error;
  trapListeners: Set<(trap: Error) => void>;
}

/** `crates/wasm/glue` has the generated code pass its exports through the guard. */
export async function loadGuarded(first: InitInput, source: RestSource): Promise<Instance> {
  const rest = new Rest(source);
  let depth = 0;
  const guarded =
    (entry: (...args: unknown[]) => unknown) =>
    (...args: unknown[]) => {
      depth++;
      try {
        const result = instance.trap ?? entry(...args);
        if (!instance.trap) return result;
      } catch (error) {
        // The second is a stack that has overflowed.
        if (!instance.trap && (error instanceof WebAssembly.RuntimeError || error instanceof RangeError)) {
          instance.trap = error;
          for (const listener of instance.trapListeners) listener(error);
        }
        if (!instance.trap || depth > 1) throw error;
      } finally {
        depth--;
      }
      // The generated code reads this as no value and no error, and so stores nothing.
      return [0, 0, 0];
    };
  const { Core, load } = newCore(rest.loadNow, (exports) =>
    Object.fromEntries(
      Object.entries(exports).map(([name, value]) => [name, typeof value === "function" ? guarded(value) : value]),
    ),
  );
  const instance: Instance = { Core, rest, trapListeners: new Set() };
  rest.first = { ...(await load({ module_or_path: first })) };
  return instance;
}

let latest: Promise<Instance> | undefined;

/** The instance that this thread's new clients share. One that has trapped, or failed to load, is replaced. */
export function sharedInstance(load: () => Promise<Instance>): Promise<Instance> {
  latest = latest?.then((instance) => (instance.trap ? load() : instance), load) ?? load();
  return latest;
}

/** For a core on the calling thread. After a trap its calls fail, also those under way. */
export function failingOnTrap(instance: Instance, engine: Engine): Engine {
  const call = (method: keyof Engine, args: unknown[]) =>
    new Promise((resolve, reject) => {
      const fail = ({ message }: Error) =>
        reject(new TrothError("unsupported", `the verifier failed, so connect again: ${message}`));
      if (instance.trap) return fail(instance.trap);
      instance.trapListeners.add(fail);
      const work: Promise<unknown> = Reflect.apply(engine[method], engine, args);
      work.then(resolve, reject).then(() => instance.trapListeners.delete(fail));
    });
  const get = (_: unknown, method: keyof Engine) =>
    method in engine ? (...args: unknown[]) => call(method, args) : undefined;
  return new Proxy({}, { get }) as Engine;
}
