// Percentiles of `lines`, which the background traffic keeps changing, past a liar that suggests false ones.

import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { sql } from "troth";
import { startTroth } from "../../../testing/troth.js";
import { asText, newPhone } from "./clients.js";
import type { Scenario } from "./scenario.js";
import { LINES } from "./traffic.js";

const FRACTIONS = [0.5, 0.999, 1];
const CALLS = FRACTIONS.map((at, n) => `percentile_disc(${at}) WITHIN GROUP (ORDER BY n) AS p${n}`);

export async function noLiarChangesAPercentile({ cluster, comparison, traffic }: Scenario) {
  const [server] = cluster.withRole("validator");
  if (!comparison.workload.hasNewestRules || !server) return;
  await cluster.settle();
  const file = JSON.parse(readFileSync(join(cluster.net, "network.json"), "utf8"));
  const network = join(cluster.net, "behind-liar.json");
  writeFileSync(
    network,
    JSON.stringify({ ...file, servers: file.servers.with(0, { ...file.servers[0], url: server.url }) }),
  );
  const liar = await startTroth(["liar", "0=omitting", "--network", network, "--listen", "127.0.0.1:0"], /ready \S+\n/);
  try {
    const phone = await newPhone(cluster.net, { servers: [/ready (\S+)/.exec(liar.output)?.[1] ?? "", server.url] });
    phone.prefer(0);
    const { rows, warrant } = await phone.query(sql.raw(`SELECT ${CALLS.join(", ")} FROM lines`));
    const changed = (await traffic.changedAt(warrant.asOf)).map(([, n]) => Number(n)).sort((a, b) => a - b);
    const expected = FRACTIONS.map((at) => `${changed[Math.ceil(at * LINES) - 1 - (LINES - changed.length)] ?? 0}`);
    comparison.compare("percentiles past a liar", asText(rows), [expected]);
  } finally {
    await liar.stop();
  }
}
