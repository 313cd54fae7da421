// Loading the rest of the core on demand, in Chromium.

import { readFileSync } from "node:fs";
import { join } from "node:path";
import { chromium, type Route } from "playwright-core";
import { afterAll, expect, onTestFinished, test } from "vitest";
import { findChromium } from "../../testing/chromium.js";
import { servePackage } from "../../testing/site.js";
import type { Phone } from "../src/browser.js";
import { NETWORK, NETWORK_FILE } from "./phones.js";

declare const troth: typeof import("../src/browser.js");
declare const phone: Phone;

const KEY = readFileSync(join(NETWORK_FILE, "../keys/charity-0.key"), "utf8");
const REST = readFileSync(new URL("../core/rest.wasm", import.meta.url));
const PLAIN = "SELECT id FROM lines WHERE id = 5";
const EXPLAIN = `EXPLAIN ${PLAIN}`;

const site = await servePackage();
const browser = await chromium.launch({ executablePath: findChromium() });
afterAll(async () => {
  await browser.close();
  site.stop();
});

/** Opens a page with a connected `phone`. `host.serve` answers its requests for the rest. */
async function open(path?: string) {
  const page = await site.open(browser, path);
  onTestFinished(() => page.close());
  const host = { requests: 0, serve: (route: Route): unknown => route.continue() };
  await page.route("**/rest.wasm", (route) => {
    host.requests++;
    return host.serve(route);
  });
  const connect = () =>
    page.evaluate(async (network) => void Object.assign(window, { phone: await troth.connect(network) }), NETWORK);
  await connect();
  /** Gives the number of rows, or the kind of error. */
  const query = (text: string) =>
    page.evaluate(
      (text) =>
        phone.query(troth.sql.raw(text)).then(
          ({ rows }) => rows.length,
          (error) => error.kind,
        ),
      text,
    );
  /** Gives the outcome's status, or the kind of error. */
  const insert = (id: number) =>
    page.evaluate(
      async ({ key, id }) =>
        phone.write(await troth.importKey(key), troth.sql`INSERT INTO jars VALUES (${id}, 5)`).then(
          ({ status }) => status,
          (error) => error.kind,
        ),
      { key: KEY, id },
    );
  return { page, host, connect, query, insert };
}

test("the rest is fetched once, when a statement first needs it, and an answer under way goes on", async () => {
  const { page, host, query, insert } = await open();
  const pages = await page.evaluateHandle(() => phone.pages(troth.sql`SELECT * FROM lines WHERE id < 20000`));
  const before = await pages.evaluate(async (pages) => (await pages.next()).value?.rows.length);
  expect([await query(PLAIN), host.requests]).toEqual([1, 0]);
  expect([await query(EXPLAIN), await insert(9101), host.requests]).toEqual([1, "committed", 1]);
  const after = await pages.evaluate(async (pages) => {
    let count = 0;
    for await (const { rows } of pages) count += rows.length;
    return count;
  });
  expect(after).toBeGreaterThan(0);
  expect(before + after).toBe(20_000);
});

test("a write fails by itself while the rest is out of reach, and works once it is back", async () => {
  const { host, query, insert } = await open();
  host.serve = (route) => route.abort();
  expect([await insert(9102), await query(PLAIN)]).toEqual(["timeout", 1]);
  host.serve = (route) => route.continue();
  expect(await insert(9102)).toBe("committed");
});

test("a write that waits for the rest can be cancelled, and holds up no query", async () => {
  const { page, host, query } = await open();
  host.serve = () => {};
  const asked = page.waitForRequest("**/rest.wasm");
  const stop = await page.evaluateHandle(() => new AbortController());
  const ending = page.evaluate(
    async ({ key, stop: { signal } }) =>
      phone.write(await troth.importKey(key), troth.sql`DELETE FROM jars WHERE id = -1`, { signal }).catch(String),
    { key: KEY, stop },
  );
  await asked;
  expect(await query(PLAIN)).toBe(1);
  await stop.evaluate((stop) => stop.abort("enough"));
  expect(await ending).toBe("enough");
});

const ofAnotherBuild = Buffer.from(REST.toString("latin1").replace(/memory_./, "memory_x"), "latin1");

test.each<[string, (route: Route) => unknown]>([
  ["out of reach", (route) => route.abort()],
  ["missing", (route) => route.fulfill({ status: 404 })],
  ["cut short", (route) => route.fulfill({ body: REST.subarray(0, 1000) })],
  ["of another build", (route) => route.fulfill({ body: ofAnotherBuild })],
])("a query fails if it needs the rest and that is %s, and connecting again recovers", async (_, serve) => {
  const { host, connect, query } = await open();
  host.serve = serve;
  expect(await query(EXPLAIN)).toBe("unsupported");
  host.serve = (route) => route.continue();
  await connect();
  expect(await query(EXPLAIN)).toBe(1);
});

test("an answer's age counts a wait for the rest that came after its reply", async () => {
  const { page, host } = await open();
  host.serve = (route) => setTimeout(() => route.continue(), 3000);
  // Only the division of the proven sum needs the rest.
  const { rows, warrant } = await page.evaluate(() => phone.query(troth.sql`SELECT avg(id) FROM lines WHERE id < 4`));
  expect([Number(rows[0]?.avg), host.requests]).toEqual([1.5, 1]);
  expect(warrant.ageMs).toBeGreaterThanOrEqual(3000);
});

test("a page that allows no worker takes the rest as it connects", async () => {
  const { host, query, insert } = await open("/no-workers");
  expect(host.requests).toBe(1);
  expect([await query(EXPLAIN), await insert(9103), host.requests]).toEqual([1, "committed", 1]);
});
