// A network of its own, whose validators all move to other ports.

import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { chromium } from "playwright-core";
import { connect, memoryStorage, sql } from "troth";
import { expect, onTestFinished, test } from "vitest";
import { findChromium } from "../../testing/chromium.js";
import { servePackage } from "../../testing/site.js";
import { troth as command, freePorts, startTroth } from "../../testing/troth.js";
import type { Phone } from "../src/browser.js";
import { folder } from "./phones.js";

declare const troth: typeof import("../src/browser.js");
declare const phone: Phone;

test("the command, Node and a browser keep getting answers while every validator moves", {
  timeout: 280_000,
}, async () => {
  const [dir, port, all] = [folder(), await freePorts(), [0, 1, 2, 3]];
  const [net, schema] = [join(dir, "net"), join(dir, "schema.sql")];
  const address = (server: number, offset = 0) => `127.0.0.1:${port + 5 * server + offset}`;
  writeFileSync(schema, "CREATE TABLE t (id BIGINT PRIMARY KEY);");
  await command("cluster", "init", net, "--schema", schema, ...all.flatMap((server) => ["--server", address(server)]));
  const serve = (server: number) => startTroth(["serve", join(net, `server-${server}`)], /./);
  const running = await Promise.all(all.map(serve));
  onTestFinished(async () => void (await Promise.all(running.map((server) => server.stop()))));

  const network = readFileSync(join(net, "network.json"), "utf8");
  const [site, browser] = [await servePackage(), await chromium.launch({ executablePath: findChromium() })];
  onTestFinished(() => browser.close().then(() => void site.stop()));
  const page = await site.open(browser);
  await page.evaluate(async (network) => {
    Object.assign(window, { phone: await troth.connect(network, { timeoutMs: 55_000 }) });
  }, network);
  const node = await connect(network, { storage: memoryStorage(), timeoutMs: 55_000 });
  const options = ["--network", join(net, "network.json"), "--home", join(dir, "home"), "--timeout", "55"];
  // A busy machine can stall the chain, and a query then ends at once with the proof of that.
  const untilAllSee = (text: string) =>
    Promise.all(
      [
        () => command("sql", ...options, "--format", "json", "-c", "SELECT url FROM troth_servers"),
        async () => JSON.stringify((await node.query(sql`SELECT url FROM troth_servers`)).rows),
        () =>
          page.evaluate(async () => JSON.stringify((await phone.query(troth.sql`SELECT url FROM troth_servers`)).rows)),
      ].map((ask) => expect.poll(ask, { timeout: 100_000, interval: 250 }).toContain(text)),
    );

  await untilAllSee("");
  for (const server of all) {
    await running[server]?.stop();
    const [file, http, peer] = [join(net, `server-${server}/settings.toml`), address(server, 20), address(server, 21)];
    const kept = readFileSync(file, "utf8").replace(/^(http|peer)_listen.*$/gm, "");
    const advertise = `[advertise]\nurl = "http://${http}"\npeer = "${peer}"`;
    writeFileSync(file, `http_listen = "${http}"\npeer_listen = "${peer}"\n${kept}\n${advertise}\n`);
    running[server] = await serve(server);
    await expect.poll(async () => (await fetch(`http://${http}/readyz`)).ok, { timeout: 100_000 }).toBe(true);
    await untilAllSee(http);
  }
  await untilAllSee("");
});
