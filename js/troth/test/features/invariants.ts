// What must hold whatever has happened. Each server is asked by itself, so that the others cannot hide its mistakes.

import { type Phone, sql } from "troth";
import { asText, command } from "./clients.js";
import { until } from "./cluster.js";
import { everyServerHasTheErasures } from "./erasure.js";
import { noLiarChangesAPercentile } from "./percentiles.js";
import type { Invariant, Scenario } from "./scenario.js";
import { CHANGED_LINES, LINES, wordsOf } from "./traffic.js";
import { everyServerHasTheTotals } from "./views.js";

export const AFTER_EACH_EVENT: Invariant[] = [
  everyServerHasTheRows,
  everyServerSurvivesSighup,
  everyServerHasTheTotals,
  noLiarChangesAPercentile,
  everyServerHasTheErasures,
  serversAgreeOnTheChain,
  anAnswerCanBeSaved,
  everyServerPassesOnAttestations,
  thePublisherNamesNoServerAsDown,
  nothingHasFailed,
];
export const AT_THE_END: Invariant[] = [everyServerHasEveryLine, serversAgreeOnTheHistory, nothingHasFailed];

async function everyServerHasTheRows(scenario: Scenario) {
  await scenario.cluster.settle();
  for (const server of scenario.cluster.servers) {
    scenario.note(`${server} is asked`);
    const phone = await scenario.phoneOf(server);
    await scenario.comparison.compareTables(phone);
    const { rows, warrant } = await phone.query(sql.raw(CHANGED_LINES));
    await compareLines(scenario, `${server}`, warrant.asOf, rows);
  }
}

async function everyServerHasEveryLine(scenario: Scenario) {
  for (const server of scenario.cluster.servers) await readAllLines(scenario, await scenario.phoneOf(server));
}

/** It is verified at the end, with the first `network.json`. */
async function anAnswerCanBeSaved({ cluster, comparison }: Scenario) {
  await comparison.query("SELECT * FROM whole", "save", await command(cluster.net));
}

/** All servers are up, so the publisher must have found its way through whatever has happened. */
async function everyServerPassesOnAttestations({ cluster }: Scenario) {
  for (const server of cluster.hasNotice ? cluster.servers : []) {
    await until(async () => {
      const { headers } = await fetch(`${server.url}/livez?attest=${"00".repeat(32)}`);
      if (!headers.has("troth-attestation")) throw new Error(`${server} passes on no attestation`);
    });
  }
}

async function thePublisherNamesNoServerAsDown({ cluster }: Scenario) {
  if (!cluster.hasNotice) return;
  await until(async () => {
    const unresponsive = cluster.publisher.published().checked?.unresponsive;
    if (unresponsive?.length !== 0) throw new Error(`the publisher's hint is ${unresponsive}`);
  });
}

function serversAgreeOnTheChain(scenario: Scenario) {
  return assertAllAgree(scenario, (height) => [`SELECT header FROM troth_headers WHERE height = ${height - 1}`]);
}

function serversAgreeOnTheHistory(scenario: Scenario) {
  const tables = [...scenario.comparison.workload.tables.keys(), "troth_receipts", "troth_jobs", "troth_epochs"];
  return assertAllAgree(scenario, (height) =>
    tables.map((table) => `SELECT *, _since FROM ${table} FOR SYSTEM_TIME ALL WHERE height(_since) <= ${height}`),
  );
}

async function everyServerSurvivesSighup({ cluster }: Scenario) {
  await Promise.all(cluster.servers.map((server) => server.hangUp()));
  await cluster.settle();
}

async function nothingHasFailed({ cluster, comparison, traffic }: Scenario) {
  comparison.compare("the traffic's failures", traffic.failures, []);
  for (const server of cluster.servers) {
    comparison.compare(`the log of ${server}`, server.said().match(/.*(panicked|has forked|diverge).*/g), null);
  }
}

async function assertAllAgree(scenario: Scenario, queries: (height: number) => string[]) {
  const { cluster, comparison } = scenario;
  const height = await cluster.settle();
  let agreed: string[][] | undefined;
  for (const server of cluster.servers) {
    const phone = await scenario.phoneOf(server);
    const ask = async (query: string) =>
      asText((await phone.query(sql.raw(query))).rows)
        .map(String)
        .sort();
    const answers = await Promise.all(queries(height).map(ask));
    agreed ??= answers;
    comparison.compare(`what ${server} says to ${queries(height)}`, answers, agreed);
  }
}

async function compareLines({ comparison, traffic }: Scenario, source: string, height: bigint, changed: object[]) {
  comparison.compare(`the lines of ${source} at height ${height}`, asText(changed), await traffic.changedAt(height));
}

/** Reads `lines` in pages, which must all show one height whatever `afterFirstPage` does. */
export async function readAllLines(scenario: Scenario, phone: Phone, afterFirstPage?: () => Promise<void>) {
  const lines = [];
  let pages = 0;
  const query = sql`SELECT * FROM lines ORDER BY id`;
  for await (const { rows, warrant } of phone.pages<{ id: bigint; n: bigint; words: string }>(query)) {
    lines.push(...rows);
    if (pages++ === 0) await afterFirstPage?.();
    if (!warrant) continue;
    const changed = lines.filter(({ n }) => n > 0).map(({ id, n }) => ({ id, n }));
    await compareLines(scenario, "a long answer", warrant.asOf, changed);
  }
  const wrong = lines.filter(({ id, words }, place) => id !== BigInt(place) || words !== wordsOf(place));
  const found = { lines: lines.length, wrong: wrong.length, hasPages: pages > 1 };
  scenario.comparison.compare("a long answer", found, { lines: LINES, wrong: 0, hasPages: true });
}
