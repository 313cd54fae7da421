// How long from opening a link until a checked answer is on the screen, with the CPU slowed 6 times, over 150 ms and
// 1.6 Mbit/s. It asserts no speed. Each visit is a new tab with no open connection.
// The wasm is served as brotli, or with GZIP_ONLY=1 as gzip like the rest.

import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { type BrowserContext, chromium, test } from "@playwright/test";
import { startTroth } from "../../testing/troth";
import { appFiles, DIST, host } from "../test/host";
import { installed } from "../test/phone";
import { slowLink } from "./link";

const RUNS = Number(process.env.RUNS ?? 7);
/** Each view, and what shows its first answer. Its stamp turns green once all have come. */
const VIEWS = { "/": ".rows .memo", "/fund/7": ".balance" };

test("the first verified answer", async ({ launchOptions, viewport }) => {
  const demo = await startTroth(["demo", "--app", DIST, "--app-port", "0"], /Ctrl-C/);
  const network = await (await fetch(`${/http:\S+?(?=#)/.exec(demo.output)}network.json`)).json();
  const link = slowLink(150, 1_600_000);
  for (const server of network.servers) server.url = await link.through(server.url);
  // GZIP_ONLY measures a host without Brotli, where a first visit's median was 2,890 ms and not 2,647. It is off
  // because the targets are for Brotli. Set it to judge such a host. See journal/app.md.
  const files = Object.entries(appFiles("/")).filter(([path]) => !(process.env.GZIP_ONLY && path.endsWith(".br")));
  const site = await host({ ...Object.fromEntries(files), "/network.json": JSON.stringify(network) });
  const app = await link.through(site.url);

  async function visit(context: BrowserContext, view: string, first: string) {
    link.hangUp();
    const page = await context.newPage();
    await (await context.newCDPSession(page)).send("Emulation.setCPUThrottlingRate", { rate: 6 });
    await page.addInitScript(watch, { first, whole: `main:has(${first}):has(.amount) .stamp.current` });
    // Let the browser itself finish starting.
    await page.waitForTimeout(1000);
    const [before, seen] = [link.counted.down, {} as Record<string, number>];
    await new Promise((resolve, reject) => {
      setTimeout(() => reject(new Error(`no whole view in 30 s: ${JSON.stringify(seen)}`)), 30_000).unref();
      page.on("console", (line) => {
        const [, name, ms] = /^seen (\w+) (\d+)/.exec(line.text()) ?? [];
        if (name) Object.assign(seen, { [name]: Number(ms) });
        if (name === "first") seen.kb = Math.round((link.counted.down - before) / 1000);
        if (seen.first && seen.whole) resolve(undefined);
      });
      page.goto(`${app}/#${view}?network=${network.id}`, { waitUntil: "commit" });
    });
    await installed(page);
    await page.close();
    return seen;
  }

  for (const [view, first] of Object.entries(VIEWS)) {
    const visits: Record<string, Record<string, number>[]> = {};
    for (let run = 0; run < RUNS; run++) {
      const profile = mkdtempSync(join(tmpdir(), "openhand-"));
      for (const names of [
        ["first visit"],
        ["return, in a browser that has just started", "return, in a running browser"],
      ]) {
        const context = await chromium.launchPersistentContext(profile, { ...launchOptions, viewport });
        for (const name of names) visits[name] = [...(visits[name] ?? []), await visit(context, view, first)];
        await context.close();
      }
      rmSync(profile, { recursive: true });
    }
    for (const [name, seen] of Object.entries(visits)) {
      const all = (figure: string) =>
        seen
          .map((one) => one[figure] ?? 0)
          .sort((a, b) => a - b)
          .join(" ");
      console.log(
        `#${view}, ${name}\n  first answer, ms: ${all("first")}\n  whole view, ms:   ${all("whole")}\n  KB until then:    ${all("kb")}`,
      );
    }
  }
  site.stop();
  await demo.stop();
});

/** Runs in the page. It logs when each selector has first been painted, counted from the start of the navigation. */
function watch(selectors: Record<string, string>) {
  const unseen = new Map(Object.entries(selectors));
  new MutationObserver(() => {
    for (const [name, selector] of unseen) {
      if (!document.querySelector(selector)) continue;
      unseen.delete(name);
      requestAnimationFrame(() => setTimeout(() => console.log(`seen ${name} ${performance.now()}`)));
    }
  }).observe(document, { subtree: true, childList: true, attributes: true });
}
