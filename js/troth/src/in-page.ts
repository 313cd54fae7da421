// A browser downloads this only if it does not use the worker.

import { LocalEngine } from "./engine.js";
import type { Storage } from "./storage.js";
import { failingOnTrap, loadGuarded, sharedInstance } from "./trap.js";
import { warmingUp } from "./warm-up.js";

export async function engineInPage(
  module: WebAssembly.Module,
  rest: WebAssembly.Module,
  storage: Storage,
  fetch?: typeof globalThis.fetch,
) {
  const instance = await sharedInstance(() => loadGuarded(module, { now: () => rest, soon: async () => rest }));
  await instance.rest.load();
  return failingOnTrap(instance, new LocalEngine(instance, storage, warmingUp(instance, fetch)));
}
