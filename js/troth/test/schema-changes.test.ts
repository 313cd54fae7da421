// While the schema changes, new, idle and current clients of every front end must agree with PostgreSQL.
// It takes far more statements than features.test.ts has time for, on one validator with no faults.
//
// TROTH_SEED sets the first seed, and TROTH_SEEDS how many to run. TROTH_FRONT_ENDS, such as "command,proxy", leaves
// the others out, which is of use if TROTH names the program of another release.

import { expect, onTestFinished, test } from "vitest";
import { alterTables } from "./features/alterations.js";
import { FRONT_ENDS } from "./features/clients.js";
import { Cluster } from "./features/cluster.js";
import { Comparison } from "./features/comparison.js";
import { startPostgres } from "./features/postgres.js";
import { LIKE_ON_LABELS, Workload } from "./features/workload.js";

const STEPS = 150;
const ALTERATIONS = 20;
const { TROTH_SEED = "0", TROTH_SEEDS = "1", TROTH_FRONT_ENDS } = process.env;
const SEEDS = Array.from({ length: Number(TROTH_SEEDS) }, (_, n) => Number(TROTH_SEED) + n);

test.for(SEEDS)(
  "clients agree with PostgreSQL while the schema changes, seed %i",
  { timeout: 600_000 },
  async (seed) => {
    const postgres = await startPostgres();
    onTestFinished(postgres.stop);
    const cluster = await Cluster.reserve();
    onTestFinished(() => cluster.remove());
    await postgres.connection.query((await cluster.found(1)) + LIKE_ON_LABELS);

    const frontEnds = TROTH_FRONT_ENDS?.split(",") ?? Object.keys(FRONT_ENDS);
    const comparison = new Comparison(cluster, postgres.connection, new Workload(seed), frontEnds);
    await comparison.run(async () => {
      for (let step = 0; step < STEPS; step++) await comparison.step();
      for (let step = 0; step < ALTERATIONS; step++) await alterTables(comparison);
    });
    const { log, disagreements, counts } = comparison;
    console.log(`Seed ${seed} compared ${JSON.stringify(counts)}`);
    const replay = `Replay it with: TROTH_SEED=${seed} npx vitest run schema-changes`;
    expect(disagreements.length, [...log, "They disagree on:", ...disagreements, replay].join("\n")).toBe(0);
    expect(Math.min(counts.changes, counts.commits, counts.answers, counts.idle)).toBeGreaterThan(0);
  },
);
