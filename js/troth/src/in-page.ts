// A browser downloads this only if it does not use the worker.

import { LocalEngine } from "./engine.js";
import type { Storage } from "./storage.js";
import { failingOnTrap, sharedInstance } from "./trap.js";

export async function engineInPage(module: WebAssembly.Module, storage: Storage, fetch?: typeof globalThis.fetch) {
  const instance = await sharedInstance(() => module);
  return failingOnTrap(instance, new LocalEngine(instance, storage, fetch));
}
