// Records src/warm-up-sample.ts anew. That is needed only if test/warm-up.test.ts fails.

import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { expect, onTestFinished, test } from "vitest";
import { freePorts, ROOT, startTroth, troth } from "../../testing/troth.js";
import { loadGuarded } from "../src/trap.js";
import { checkSample } from "../src/warm-up.js";

const SCHEMA = `CREATE TABLE t (id BIGINT PRIMARY KEY, at TIMESTAMPTZ NOT NULL, n BIGINT NOT NULL, s TEXT);
  CREATE INDEX ON t (n) INCLUDE (at)`;
const ROWS = Array.from({ length: 40 }, (_, n) => `(${n}, '2026-01-01', ${n}, 'a')`);

test.runIf(process.env.RECORD)("the sample", async () => {
  const dir = mkdtempSync(join(tmpdir(), "troth-js-"));
  onTestFinished(() => rmSync(dir, { recursive: true }));
  writeFileSync(join(dir, "schema.sql"), SCHEMA);
  const net = join(dir, "net");
  const options = ["--schema", join(dir, "schema.sql"), "--servers", "4", "--port", `${await freePorts()}`];
  const cluster = await startTroth(["cluster", "up", net, ...options], /ready:/);
  onTestFinished(async () => void (await cluster.stop()));
  const client = ["--network", join(net, "network.json"), "--home", dir, "--key", join(net, "keys/charity-0.key")];
  await troth("sql", ...client, "-c", `INSERT INTO t VALUES ${ROWS.join()}`);

  const network = JSON.parse(readFileSync(join(net, "network.json"), "utf8"));
  const file = { id: network.id, founding: network.founding, catalogue: network.catalogue };
  let reply = "";
  const recording: typeof fetch = async (target, init) => {
    const response = await fetch(`${network.servers[0].url}${target}`, init);
    if (`${target}`.includes("/query")) reply = Buffer.from(await response.clone().arrayBuffer()).toString("base64");
    return response;
  };
  const now = () => expect.unreachable("the warm-up needs the second download");
  const instance = await loadGuarded(readFileSync(join(ROOT, "js/troth/core/core_bg.wasm")), { now });
  while ((await checkSample(instance, file, recording))?.rows.count !== 3);
  const heading = "// Recorded by `RECORD=1 npm run measure -w troth record-sample`.";
  const sample = JSON.stringify({ file, reply }, undefined, 2);
  writeFileSync(join(ROOT, "js/troth/src/warm-up-sample.ts"), `${heading}\n\nexport const SAMPLE = ${sample};\n`);
});
