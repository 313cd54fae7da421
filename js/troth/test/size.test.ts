import { readFileSync } from "node:fs";
import { fileURLToPath } from "node:url";
import { brotliCompressSync, gzipSync } from "node:zlib";
import { build } from "vite";
import { expect, test } from "vitest";

test("all that a browser downloads is at most 285 KB in Brotli", async () => {
  const input = fileURLToPath(new URL("../dist/browser.js", import.meta.url));
  const rolldownOptions = { input, preserveEntrySignatures: "strict" as const };
  const built = await build({ configFile: false, logLevel: "error", build: { write: false, rolldownOptions } });
  // A page that uses the worker never downloads the same code again for its own thread, nor the other way round.
  const output = "output" in built ? built.output.filter((file) => file.name !== "in-page") : [];
  expect(output.some((file) => file.fileName.includes("worker"))).toBe(true);
  const files = output.map((file) => ("code" in file ? file.code : file.source));
  const wasm = readFileSync(new URL("../core/core_bg.wasm", import.meta.url));
  expect(files.some((file) => wasm.equals(Buffer.from(file)))).toBe(true);

  const size = (compress: typeof gzipSync) => files.reduce((bytes, file) => bytes + compress(file).length, 0);
  console.log(`${size(brotliCompressSync)} bytes in Brotli, and ${size(gzipSync)} in gzip`);
  expect(size(brotliCompressSync)).toBeLessThanOrEqual(285_000);
});
