import { readFileSync } from "node:fs";
import { fileURLToPath } from "node:url";
import { brotliCompressSync, gzipSync } from "node:zlib";
import { build } from "vite";
import { beforeAll, describe, expect, test } from "vitest";
import { knownIssue } from "./known-issue.js";

const input = fileURLToPath(new URL("../dist/browser.js", import.meta.url));
const rolldownOptions = { input, preserveEntrySignatures: "strict" as const };
const built = await build({ configFile: false, logLevel: "error", build: { write: false, rolldownOptions } });
// A page that uses the worker never downloads the same code again for its own thread, nor the other way round.
const output = "output" in built ? built.output.filter((file) => file.name !== "in-page") : [];
const files = output.map((file) => Buffer.from("code" in file ? file.code : file.source));

const part = (name: string) => readFileSync(new URL(`../core/${name}`, import.meta.url));
const [first, rest] = [part("core_bg.wasm"), part("rest.wasm")];

function brotliBytes(what: string, files: Buffer[]): number {
  const size = (compress: typeof gzipSync) => files.reduce((bytes, file) => bytes + compress(file).length, 0);
  const bytes = size(brotliCompressSync);
  console.log(`${what}: ${bytes} bytes in Brotli, and ${size(gzipSync)} in gzip`);
  return bytes;
}

test("a bundler emits the worker and both parts of the core", () => {
  expect(output.some((file) => file.fileName.includes("worker"))).toBe(true);
  for (const wasm of [first, rest]) expect(files.some((file) => wasm.equals(file))).toBe(true);
});

const sizes = { first: 0, rest: 0 };
beforeAll(() => {
  const others = files.filter((file) => !rest.equals(file));
  sizes.first = brotliBytes("the first download", others);
  sizes.rest = brotliBytes("the rest", [rest]);
}, 240_000);

// js/app/test/download.test.ts shows that a donor needs nothing more. crates/wasm/README.md says how to defer code.
// The rules of the time zones take 32 KB of the rest, and the check of a transaction's writes 16 KB.
describe.each([
  { part: "first" as const, target: 250_000, ceiling: 260_000 },
  { part: "rest" as const, target: 420_000, ceiling: 450_000 },
])("$part", ({ part, target, ceiling }) => {
  test(`is at most ${ceiling} bytes in Brotli`, () => expect(sizes[part]).toBeLessThanOrEqual(ceiling));
  // docs/known-issues.md lists this under G86.
  test.fails(`meets its target of ${target} bytes`, () => expect(sizes[part]).toBeLessThanOrEqual(target));
});

knownIssue("G86", "both downloads together are at most 285,000 bytes, as in the first release", async () => {
  expect(sizes.first + sizes.rest, "G86").toBeLessThanOrEqual(285_000);
});
