// A browser downloads this only if it does not use the worker.

import load from "../core/core.js";
import { type Engine, LocalEngine } from "./engine.js";
import type { Storage } from "./storage.js";

let loaded: Promise<unknown> | undefined;

export async function engineInPage(module: WebAssembly.Module, storage: Storage, fetch?: typeof globalThis.fetch) {
  loaded ??= load({ module_or_path: module });
  await loaded;
  return new LocalEngine(storage, fetch) as Engine;
}
