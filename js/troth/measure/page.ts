// What a `page` of Openhand's workload costs a phone, certificate included, in Chromium with its CPU slowed 6 times.
// Chromium cannot slow a worker, so the cost is measured on the page's thread, and the worker's gain apart from it.

import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { type Browser, chromium } from "playwright-core";
import { onTestFinished, test } from "vitest";
import { findChromium } from "../../testing/chromium.js";
import { servePackage } from "../../testing/site.js";
import { freePorts, startTroth, troth } from "../../testing/troth.js";

const [ROWS, SERVERS, SLOWED, QUERIES] = ["1000000", 12, 6, 100];
const VISITS = 11;
/** A new connection takes three round trips of 50 ms. */
const [FIRST_CALL_MS, LATER_CALL_MS] = [150, 50];

test("a page", async () => {
  const [dir, port] = [mkdtempSync(join(tmpdir(), "troth-js-")), await freePorts()];
  onTestFinished(() => rmSync(dir, { recursive: true }));
  const servers = Array.from({ length: SERVERS }, (_, n) => `127.0.0.1:${port + n}`).join();
  await troth("bench", "--found", join(dir, "net"), "--seed", `${Date.now()}`, "--rows", ROWS, "--server", servers);
  const cluster = await startTroth(["cluster", "up", join(dir, "net")], /ready:/);
  onTestFinished(async () => void (await cluster.stop()));

  const site = await servePackage();
  onTestFinished(site.stop);

  // A publisher's word spares a visitor the calls to all other servers, and so does a list of one.
  const file = JSON.parse(readFileSync(join(dir, "net/network.json"), "utf8"));
  const network = JSON.stringify({ ...file, servers: file.servers.slice(0, 1) });
  const launch = () => chromium.launch({ executablePath: findChromium() });
  const slowed = async (browser: Browser) => {
    const page = await site.open(browser);
    await (await page.context().newCDPSession(page)).send("Emulation.setCPUThrottlingRate", { rate: SLOWED });
    return page;
  };
  const report = (what: string, took: number[]) => {
    const sorted = took.toSorted((a, b) => a - b);
    const [p50, p90, worst] = [0.5, 0.9, 1].map((share) => sorted[Math.ceil(share * took.length) - 1]?.toFixed(1));
    console.log(`${what}: p50 ${p50} ms, p90 ${p90}, worst ${worst}`);
  };
  const given = { network, callsMs: [FIRST_CALL_MS, LATER_CALL_MS] as const, queries: QUERIES };

  const visits: number[][] = [];
  while (visits.length < VISITS) {
    const fresh = await launch();
    visits.push(await (await slowed(fresh)).evaluate(ask, { ...given, storage: "memoryStorage" as const, queries: 5 }));
    await fresh.close();
  }
  const [firsts, nexts] = [visits.flatMap((took) => took.slice(0, 1)), visits.flatMap((took) => took.slice(1))];
  report("a visit's first page", firsts);
  report("its next four", nexts);

  const browser = await launch();
  onTestFinished(() => browser.close());
  for (const storage of ["memoryStorage", "indexedDbStorage"] as const) {
    const page = await slowed(browser);
    report(`${QUERIES} pages with ${storage}`, await page.evaluate(ask, { ...given, storage }));
    await page.close();
  }

  for (const where of ["page", "worker"] as const) {
    const page = await site.open(browser);
    const session = await page.context().newCDPSession(page);
    await session.send("Performance.enable", { timeDomain: "threadTicks" });
    const cpuMs = async () => {
      const { metrics } = await session.send("Performance.getMetrics");
      return ["ThreadTime", "ProcessTime"].map((name) => 1000 * (metrics.find((it) => it.name === name)?.value ?? 0));
    };
    const before = await cpuMs();
    await page.evaluate(ask, {
      ...given,
      callsMs: [0, 0] as const,
      storage: where === "page" ? ("indexedDbStorage" as const) : undefined,
    });
    const [own, all] = (await cpuMs()).map((ms, n) => ((ms - (before[n] ?? 0)) / QUERIES).toFixed(2));
    console.log(
      `checked in the ${where}, not slowed: a mean of ${own} ms of CPU on the page's thread, and ${all} on all`,
    );
    await page.close();
  }
});

interface Visit {
  network: string;
  /** How long the first call takes, and each later one. */
  callsMs: readonly [number, number];
  storage?: "memoryStorage" | "indexedDbStorage";
  queries: number;
}

/** Runs in the page. Gives each query's time from the SQL to its rows, less the link's. Work that outlasts a call counts. */
async function ask(given: Visit) {
  const troth = (window as unknown as { troth: typeof import("../src/browser.js") }).troth;
  const { sql } = troth;
  const took: number[] = [];
  let away = 0;
  const timed: typeof fetch = async (url, init) => {
    away = given.callsMs[took.length ? 1 : 0];
    const due = performance.now() + away;
    const response = await fetch(url, init);
    const pieces = [new Uint8Array(await response.arrayBuffer())];
    await new Promise((wake) => setTimeout(wake, due - performance.now() - 8));
    // A timer can be late, which would count against the phone.
    while (performance.now() < due);
    const read = async () => ({ done: pieces.length === 0, value: pieces.pop() });
    const { status, headers } = response;
    return { status, headers, body: { getReader: () => ({ read }) } } as unknown as Response;
  };
  const phone = await troth.connect(given.network, given.storage && { storage: troth[given.storage](), fetch: timed });
  for (let height = 0n; took.length < given.queries; ) {
    // So that each comes under a new header, whose certificate has to be checked.
    await new Promise((wake) => setTimeout(wake, 400));
    const began = performance.now();
    const { rows, warrant } = await phone.query(sql`
      SELECT *, count(*) OVER (), sum(amount) OVER () FROM entries
      WHERE fund = ${took.length % 3} AND kind = 'payment' AND month(at) = '2026-12-01' AND amount > 100000
      ORDER BY amount DESC LIMIT 100`);
    const time = performance.now() - began - away;
    if (rows.length !== 100) throw new Error(`a page has 100 rows, and not ${rows.length}`);
    if (warrant.height > height) took.push(time);
    height = warrant.height;
  }
  return took;
}
