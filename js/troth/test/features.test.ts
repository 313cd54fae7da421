// The seeded test in which features meet. Clients of every kind must agree with PostgreSQL, and every confirmed write must
// be kept, whatever happens to the network. CONTRIBUTING.md says how to run it, and how a new feature joins it.

import { expect, onTestFinished, test } from "vitest";
import { FRONT_ENDS } from "./features/clients.js";
import { Cluster } from "./features/cluster.js";
import { Comparison } from "./features/comparison.js";
import { EVENTS } from "./features/events.js";
import { AFTER_EACH_EVENT, AT_THE_END } from "./features/invariants.js";
import { startPostgres } from "./features/postgres.js";
import { QUESTIONS } from "./features/questions.js";
import { Scenario } from "./features/scenario.js";
import { linesAsCsv } from "./features/traffic.js";
import { LIKE_ON_LABELS, Workload } from "./features/workload.js";

const { TROTH_SEED = "0", TROTH_SEEDS = "1", TROTH_RELEASE } = process.env;
const SEEDS = Array.from({ length: Number(TROTH_SEEDS) }, (_, n) => Number(TROTH_SEED) + n);
const REPERTOIRE = { events: EVENTS, questions: QUESTIONS, afterEachEvent: AFTER_EACH_EVENT, atTheEnd: AT_THE_END };

test.for(SEEDS)("features meet, seed %i", { timeout: 900_000 }, async (seed) => {
  const postgres = await startPostgres();
  onTestFinished(postgres.stop);
  const cluster = await Cluster.reserve();
  onTestFinished(() => cluster.stop());

  // Without the last release's program, an even seed starts from that release's folders, and an odd one founds a network.
  const isResumed = !TROTH_RELEASE && seed % 2 === 0;
  const tables = await (isResumed ? cluster.resumeReleased() : cluster.found(4, TROTH_RELEASE, linesAsCsv()));
  await postgres.connection.query(tables + LIKE_ON_LABELS);
  const workload = new Workload(seed);
  workload.hasNewestRules = !isResumed && !TROTH_RELEASE;
  const comparison = new Comparison(cluster, postgres.connection, workload, Object.keys(FRONT_ENDS));
  const scenario = new Scenario(seed, cluster, comparison, REPERTOIRE, TROTH_RELEASE);
  await scenario.play();

  const { log, disagreements, counts } = comparison;
  const { played, traffic } = scenario;
  if (process.env.TROTH_VERBOSE) console.log(log.join("\n"));
  console.log(`Seed ${seed}: ${played.length} events, ${traffic.confirmed.length} writes, ${JSON.stringify(counts)}`);
  const release = TROTH_RELEASE ? `TROTH_RELEASE=${TROTH_RELEASE} ` : "";
  const replay = `Replay it in js/troth with: ${release}TROTH_SEED=${seed} npx vitest run features.test`;
  const lastWords = cluster.servers.map((server) => `${server}: ${server.said().trim().split("\n").at(-1)}`);
  const report = [
    ...log,
    ...lastWords,
    "They disagree on:",
    ...disagreements,
    `The folders and logs are in ${cluster.dir}`,
    replay,
  ];
  expect(disagreements.length, report.join("\n")).toBe(0);
  expect([workload.hasNewestRules, cluster.hasNotice]).toEqual([true, true]);
  expect(Math.min(counts.commits, counts.saved, traffic.confirmed.length)).toBeGreaterThan(0);
  await cluster.remove();
});
