// The chain halts, and every kind of client reads the last known state from servers that have restarted meanwhile.

import { sql } from "troth";
import { troth } from "../../../testing/troth.js";
import { asText, newHome, newPhone, proxy } from "./clients.js";
import { until } from "./cluster.js";
import { rowsOf } from "./postgres.js";
import type { Event, Scenario } from "./scenario.js";
import { CHANGED_LINES } from "./traffic.js";

const FUNDS = "SELECT * FROM funds ORDER BY id";

/** The writers' last receipts come only once the chain has resumed, so `lines` is compared then. */
async function readLastKnown({ cluster, comparison }: Scenario, settled: number) {
  const funds = await rowsOf(comparison.postgres, FUNDS);
  const phone = await newPhone(cluster.net);
  const lines = await phone.queryOrLastKnown(sql.raw(CHANGED_LINES));
  if (!("lastKnown" in lines)) throw new Error("restarted servers have given a current answer in a halt");
  const { asOf } = lines.lastKnown;

  const [line] = (
    await troth("sql", ...newHome(cluster.net).reading, "--last-known", "--format", "json", "-c", FUNDS)
  ).split("\n");
  const answer = JSON.parse(line ?? "");
  comparison.compare("the command's status in a halt", answer.status, "last-known");
  comparison.compare(
    "the last known state has all that had settled",
    [asOf, answer.as_of].map((height) => height >= settled),
    [true, true],
  );
  comparison.compare("the command's last known funds", asText(answer.rows), funds);

  const past = await phone.queryOrLastKnown(
    sql.raw(FUNDS.replace("funds", `funds FOR SYSTEM_TIME AS OF HEIGHT ${settled}`)),
  );
  comparison.compare("the past in a halt", ["lastKnown" in past, asText(past.rows)], [true, funds]);

  const driver = await proxy(cluster.net, "extended");
  try {
    await driver.run(["SET troth.last_known = on"]);
    comparison.compare("the proxy's last known funds", await driver.run([FUNDS]), { answers: [funds] });
  } finally {
    await driver.close?.();
  }

  for (const server of cluster.servers.filter(({ isUp, role }) => isUp && ["validator", "mirror"].includes(role))) {
    const own = await newPhone(cluster.net, { servers: [server.url] });
    const { rows } = await until(async () => {
      const found = await own.lastKnown(sql.raw(FUNDS));
      if (found.lastKnown.asOf < settled) throw new Error(`${server} has not caught up with its peers`);
      return found;
    });
    comparison.compare(`the last known funds of ${server}`, asText(rows), funds);
  }
  return { phone, asOf, rows: asText(lines.rows) };
}

export const HALT: Event = {
  name: "halt",
  isFault: true,
  isPossible: (scenario) => scenario.comparison.workload.hasNewestRules,
  async play(scenario) {
    const { cluster, comparison, random, traffic } = scenario;
    const settled = await cluster.settle();
    let found: Awaited<ReturnType<typeof readLastKnown>> | undefined;
    await scenario.outage(async () => {
      const servers = cluster.withRole("validator", "leaver", "mirror");
      const absent = random.pick(cluster.withRole("validator"));
      scenario.note(`the power is cut, and the others wait for ${absent}`);
      await Promise.all(servers.map((server) => server.stop()));
      for (const server of servers) server.loseMemory();
      for (const server of servers) if (server !== absent) server.start();
      found = await readLastKnown(scenario, settled);
      absent.start();
    });
    if (!found) return;
    comparison.compare("the last known lines", found.rows, await traffic.changedAt(found.asOf));
    const after = await found.phone.queryOrLastKnown(sql.raw(FUNDS));
    comparison.compare("the answer after the halt is current", "warrant" in after, true);
  },
};
