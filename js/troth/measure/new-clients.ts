// How long a client that knows only `network.json` waits for its first answer, in Chromium and natively.
// NETWORK names that file of a running network with Openhand's schema, some of whose servers may be dead, silent or lying.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { chromium } from "playwright-core";
import { expect, onTestFinished, test } from "vitest";
import { findChromium } from "../../testing/chromium.js";
import { servePackage } from "../../testing/site.js";
import { TROTH } from "../../testing/troth.js";

const [CLIENTS, AT_ONCE] = [400, 4];
const NETWORK = process.env.NETWORK ?? "";

test.runIf(NETWORK)("new clients in Chromium", async () => {
  const site = await servePackage();
  onTestFinished(site.stop);
  // A browser cannot be given the private authority in `network.json`.
  const browser = await chromium.launch({ executablePath: findChromium(), args: ["--ignore-certificate-errors"] });
  onTestFinished(() => browser.close());
  const network = readFileSync(NETWORK, "utf8");
  await report("Chromium", async (donor) => {
    const page = await site.open(browser);
    const took = await page.evaluate(ask, { network, donor });
    await page.close();
    return took;
  });
});

test.runIf(NETWORK)("new native clients", async () => {
  const homes = mkdtempSync(join(tmpdir(), "troth-js-"));
  onTestFinished(() => rmSync(homes, { recursive: true }));
  await report("native", async (donor) => {
    const text = `SELECT * FROM entries WHERE party = ${donor} ORDER BY at DESC LIMIT 100`;
    const options = ["--network", NETWORK, "--home", mkdtempSync(join(homes, "home-")), "--format", "json"];
    const began = performance.now();
    const child = spawn(TROTH, ["sql", ...options, "-c", text], { stdio: ["ignore", "pipe", "ignore"] });
    const ended = once(child, "close");
    await Promise.race([once(createInterface(child.stdout), "line"), ended]);
    const took = performance.now() - began;
    expect(await ended).toEqual([0, null]);
    return took;
  });
});

async function report(name: string, time: (donor: number) => Promise<number>) {
  const took: number[] = [];
  let begun = 0;
  const work = async () => {
    while (begun++ < CLIENTS) {
      took.push(await time(begun % 50));
    }
  };
  await Promise.all(Array.from({ length: AT_ONCE }, work));
  took.sort((a, b) => a - b);
  const [p50, p90, p99, worst] = [0.5, 0.9, 0.99, 1].map((share) => took[Math.ceil(share * CLIENTS) - 1]?.toFixed(0));
  console.log(`${name}: p50 ${p50} ms, p90 ${p90}, p99 ${p99}, worst ${worst}`);
}

/** Runs in the page. Its time leaves out the loading of the client. */
async function ask(given: { network: string; donor: number }) {
  const troth = (window as unknown as { troth: typeof import("../src/browser.js") }).troth;
  const client = await troth.connect(given.network);
  const began = performance.now();
  await client.query(troth.sql`SELECT * FROM entries WHERE party = ${given.donor} ORDER BY at DESC LIMIT 100`);
  return performance.now() - began;
}
