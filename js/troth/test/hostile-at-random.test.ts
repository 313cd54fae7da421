// Seeded hostile HTTP from three servers beside an honest one. Set TROTH_SEED and TROTH_QUERIES for another or a longer run.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { join } from "node:path";
import { chromium } from "playwright-core";
import { sql } from "troth";
import { expect, onTestFinished, test } from "vitest";
import { findChromium } from "../../testing/chromium.js";
import { servePackage } from "../../testing/site.js";
import { troth as command, ROOT } from "../../testing/troth.js";
import { folder, HONEST, NETWORK, NETWORK_FILE, phone } from "./phones.js";

declare const troth: typeof import("../src/browser.js");

const QUERIES = Number(process.env.TROTH_QUERIES ?? 32);
const AT_ONCE = 8;
/** A reply's 8 MiB and its framing, and what the kernel's buffers take. */
const BYTES_MAX = 32 << 20;

/** `ask` makes a new client, and gives the words of a line. Returns the most bytes that a client took for one reply. */
async function expectRightAnswers(ask: (servers: string[], id: number) => Promise<unknown>): Promise<number> {
  const [honest = ""] = HONEST;
  const mock = spawn(process.execPath, [
    join(ROOT, "js/testing/hostile-server.js"),
    process.env.TROTH_SEED ?? "1",
    honest,
  ]);
  onTestFinished(() => void mock.stdin.end());
  const url = String(await once(mock.stdout, "data")).trim();
  const servers = [`${url}/a`, `${url}/b`, `${url}/c`, honest];
  const askInTurn = async (_: unknown, first: number) => {
    for (let id = first; id < QUERIES; id += AT_ONCE) expect(await ask(servers, id)).toBe(String(id).repeat(40));
  };
  await Promise.all(Array.from({ length: AT_ONCE }, askInTurn));
  const { replies, mostBytes } = await (await fetch(`${url}/report`)).json();
  expect(replies).toBeGreaterThan(QUERIES);
  return mostBytes;
}

test("the command answers rightly, and takes few bytes", async () => {
  const mostBytes = await expectRightAnswers(async (servers, id) => {
    const options = ["--network", NETWORK_FILE, "--home", folder(), "--format", "json", "--timeout", "55"];
    options.push(...servers.flatMap((url) => ["--server", url]));
    return JSON.parse(await command("sql", ...options, "-c", `SELECT words FROM lines WHERE id = ${id}`)).rows[0][0];
  });
  expect(mostBytes).toBeLessThan(BYTES_MAX);
});

test("so does Node", async () => {
  const mostBytes = await expectRightAnswers(async (servers, id) => {
    const mine = await phone({ servers, timeoutMs: 55_000 });
    return (await mine.query(sql`SELECT words FROM lines WHERE id = ${id}`)).rows[0]?.words;
  });
  expect(mostBytes).toBeLessThan(BYTES_MAX);
});

test("a browser, which cannot count those bytes, answers rightly", async () => {
  const [site, browser] = [await servePackage(), await chromium.launch({ executablePath: findChromium() })];
  onTestFinished(() => browser.close().then(() => void site.stop()));
  const page = await site.open(browser);
  const ask = async ([network, servers, id]: readonly [string, string[], number]) => {
    const mine = await troth.connect(network, { servers, timeoutMs: 55_000 });
    mine.prefer(id % 3);
    return (await mine.query(troth.sql`SELECT words FROM lines WHERE id = ${id}`)).rows[0]?.words;
  };
  await expectRightAnswers((servers, id) => page.evaluate(ask, [NETWORK, servers, id] as const));
});
