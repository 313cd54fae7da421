// Runs the wasm build for crates/testkit/src/wasm_twin.rs, which sends one line of JSON and then waits for one.
// A trap ends this process, and so fails the test.

import { readSync, writeFileSync } from "node:fs";
import { Phone } from "./phone.js";
import { Verifier } from "./verifier.js";

/** How far a case may make a module's memory grow: one that the verifier refuses, and any at all. It never shrinks. */
const [LIE_MIB_MAX, MIB_MAX] = [64, 1024];

const [makings, verifiers, phones] = [new Map(), new Map(), new Map()];
const input = Buffer.alloc(1 << 16);

for (let message = hear(); message; message = hear()) {
  const [name, making, order, details] = message;
  if (making) makings.set(name, making);
  const [made, Kind] = order === "verdict" ? [verifiers, Verifier] : [phones, Phone];
  if (!made.has(name)) made.set(name, new Kind(...makings.get(name)));
  const one = made.get(name);
  const before = Kind.memory.buffer.byteLength;
  const said = await one[order](...details);
  const after = Kind.memory.buffer.byteLength;
  if (after > before && after > (said?.refused ? LIE_MIB_MAX : MIB_MAX) << 20) {
    throw new Error(`the module took ${after >>> 20} MiB of memory`);
  }
  writeFileSync(1, `${JSON.stringify(said ?? null)}\n`);
}

/** Waiting without the event loop is quicker, and a phone that hangs then ends the process. */
function hear() {
  const pieces = [];
  do {
    const length = readSync(0, input);
    if (length === 0) return undefined;
    pieces.push(Buffer.from(input.subarray(0, length)));
  } while (pieces.at(-1).at(-1) !== 10);
  return JSON.parse(Buffer.concat(pieces).toString());
}
