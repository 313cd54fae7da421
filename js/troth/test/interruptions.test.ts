// Downloads that stall, and a storage that is cleared while it is in use.

import { readFileSync } from "node:fs";
import { chromium } from "playwright-core";
import { afterAll, expect, onTestFinished, test, vi } from "vitest";
import { findChromium } from "../../testing/chromium.js";
import { servePackage } from "../../testing/site.js";
import { indexedDbStorage } from "../src/indexed-db.js";
import { NETWORK } from "./phones.js";

declare const troth: typeof import("../src/browser.js");

const site = await servePackage();
const browser = await chromium.launch({ executablePath: findChromium() });
afterAll(async () => {
  await browser.close();
  site.stop();
});

const connect = async ([network, timeoutMs]: readonly [string, number]) =>
  troth.connect(network, { timeoutMs }).then(
    () => "connected",
    (error) => error.kind,
  );

test.each([
  ["core_bg.wasm", "/"],
  ["worker.js", "/"],
  ["rest.wasm", "/no-workers"],
])("connect times out if %s stalls, and the next one begins afresh", async (file, path) => {
  const page = await site.open(browser, path);
  onTestFinished(() => page.close());
  let requests = 0;
  await page.route(`**/${file}`, (route) => requests++ > 0 && route.continue());
  expect(await page.evaluate(connect, [NETWORK, 500] as const)).toBe("timeout");
  // On a busy machine the first try may have ended before it asked for this file.
  requests++;
  expect(await page.evaluate(connect, [NETWORK, 60_000] as const)).toBe("connected");
});

test("a download that keeps arriving may outlast the timeout", async () => {
  const bytes = readFileSync(new URL("../core/core_bg.wasm", import.meta.url));
  vi.useFakeTimers({ toFake: ["setInterval", "clearInterval", "performance"] });
  const { readable, writable } = new TransformStream();
  vi.stubGlobal("fetch", async () => new Response(readable));
  onTestFinished(() => void vi.useRealTimers().unstubAllGlobals());
  const ended = vi.fn();
  (await import("../src/browser.js")).connect(NETWORK).catch(ended);

  const writer = writable.getWriter();
  for (const byte of bytes.subarray(0, 5)) {
    await writer.write(Uint8Array.of(byte));
    await new Promise(setImmediate);
    await vi.advanceTimersByTimeAsync(15_000);
  }
  expect(ended).not.toHaveBeenCalled();
  await vi.advanceTimersByTimeAsync(6000);
  expect(ended).toHaveBeenCalledWith(expect.objectContaining({ kind: "timeout" }));
});

// The stand-in fires the events that Chromium does if a site's data is cleared during a transaction.
test("an update of the storage ends although its transaction gets an error and no abort", async () => {
  type Target = Record<string, ((...args: unknown[]) => unknown) | undefined>;
  const transaction: Target = { objectStore: () => ({ get: () => ({}) }) };
  const database: Target = { transaction: vi.fn(() => transaction) };
  const opening: { result: Target; onsuccess?: () => void } = { result: database };
  vi.stubGlobal("indexedDB", { open: () => opening });
  onTestFinished(() => void vi.unstubAllGlobals());

  const updating = indexedDbStorage().update("name", () => undefined);
  opening.onsuccess?.();
  await vi.waitFor(() => expect(database.transaction).toHaveBeenCalled(), 60_000);
  transaction.onerror?.(new Event("error"));
  database.onclose?.(new Event("close"));
  await expect(updating).rejects.toThrow("gave up");
});
