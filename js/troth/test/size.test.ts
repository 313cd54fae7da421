import { readFileSync } from "node:fs";
import { fileURLToPath } from "node:url";
import { brotliCompressSync, gzipSync } from "node:zlib";
import { build } from "vite";
import { beforeAll, expect, test } from "vitest";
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
test("the first download is at most 250,000 bytes in Brotli", () => expect(sizes.first).toBeLessThanOrEqual(250_000));
test("the rest is at most 525,000 bytes in Brotli", () => expect(sizes.rest).toBeLessThanOrEqual(525_000));

knownIssue("G86", "the rest meets its target of 420,000 bytes", async () => {
  expect(sizes.rest, "G86").toBeLessThanOrEqual(420_000);
});

knownIssue("G86", "both downloads together are at most 285,000 bytes, as in the first release", async () => {
  expect(sizes.first + sizes.rest, "G86").toBeLessThanOrEqual(285_000);
});
