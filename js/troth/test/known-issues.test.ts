// Open bugs of docs/known-issues.md. Each test asserts what should hold, and is expected to fail with its bug's id.

import { chromium } from "playwright-core";
import { sql } from "troth";
import { expect, onTestFinished, test, vi } from "vitest";
import { findChromium } from "../../testing/chromium.js";
import { servePackage } from "../../testing/site.js";
import { indexedDbStorage } from "../src/indexed-db.js";
import { charity, NETWORK, phone } from "./phones.js";

declare const troth: typeof import("../src/browser.js");

/** Unlike `test.fails`, this accepts no other failure than the bug's. */
function knownIssue(id: string, name: string, body: () => Promise<void>) {
  test(`${name} (expected to fail)`, () => expect(body()).rejects.toThrow(`${id}:`));
}

const hasEnded = (promise: Promise<unknown>, withinMs: number) =>
  Promise.race([
    Promise.allSettled([promise]).then(() => true),
    new Promise((resolve) => setTimeout(resolve, withinMs, false)),
  ]);

knownIssue("G18", "a transaction does not commit without a statement that comes late", async () => {
  const client = await phone();
  let runLate = async (): Promise<unknown> => undefined;
  await client.transact(await charity(), async (transaction) => {
    await transaction.run(sql`INSERT INTO jars VALUES (9801, 5)`);
    // A timer, or a callback of `forEach` that waits for something else first, does the same.
    runLate = async () => transaction.run(sql`INSERT INTO jars VALUES (9802, 5)`);
  });
  await Promise.allSettled([runLate()]);
  const { rows } = await client.query(sql`SELECT id FROM jars WHERE id IN (9801, 9802)`);
  await client.write(await charity(), sql`DELETE FROM jars WHERE id IN (9801, 9802)`);
  expect(rows, "G18").not.toHaveLength(1);
});

knownIssue("V8", "a power has the last digit that PostgreSQL and the native client give", async () => {
  const { rows } = await (await phone()).query(sql`SELECT power(1.1::float8, id)::text AS x FROM lines WHERE id = 4`);
  expect(rows).toHaveLength(1);
  expect(rows[0]?.x, "V8").toBe("1.4641000000000004");
});

knownIssue("E9", "connect ends by its timeout although a download stalls", async () => {
  const site = await servePackage();
  const browser = await chromium.launch({ executablePath: findChromium() });
  onTestFinished(() => browser.close().then(() => void site.stop()));
  const page = await site.open(browser);
  await page.route("**/core_bg.wasm", () => {});
  const connecting = page.evaluate(async (network) => void (await troth.connect(network, { timeoutMs: 500 })), NETWORK);
  expect(await hasEnded(connecting, 5000), "E9").toBe(true);
});

// The stand-in fires the events that Chromium does if a site's data is cleared during a transaction.
knownIssue("E10", "an update of the storage ends although its transaction gets an error and no abort", async () => {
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
  expect(await hasEnded(updating, 100), "E10").toBe(true);
});
