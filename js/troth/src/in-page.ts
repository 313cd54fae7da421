// A browser downloads this only if it does not use the worker.

import { LocalEngine } from "./engine.js";
import type { Storage } from "./storage.js";
import { failingOnTrap, loadGuarded } from "./trap.js";

let loaded: Promise<unknown> | undefined;

export async function engineInPage(module: WebAssembly.Module, storage: Storage, fetch?: typeof globalThis.fetch) {
  loaded ??= loadGuarded({ module_or_path: module });
  await loaded;
  return failingOnTrap(new LocalEngine(storage, fetch));
}
