// The very files that ship. The rest is linked when a case first reaches it, as in a browser's worker.

import { readFileSync } from "node:fs";
import { newCore } from "../../core/core.js";
import { Rest } from "../../dist/rest.js";

const read = (name) => readFileSync(new URL(`../../core/${name}`, import.meta.url));

/** Each has its own memory. */
export async function loadCore() {
  const rest = new Rest({ now: () => new WebAssembly.Module(read("rest.wasm")) });
  const { Core, load } = newCore(rest.loadNow);
  rest.first = await load({ module_or_path: read("core_bg.wasm") });
  return { Core, memory: rest.first.memory };
}
