// While the schema changes, new, idle and current clients of every front end must agree with PostgreSQL.
//
// TROTH_SEED sets the first seed, and TROTH_SEEDS how many to run. TROTH_FRONT_ENDS, such as "command,proxy", leaves
// the others out, which is of use if TROTH names the program of another release.

import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { expect, onTestFinished, test } from "vitest";
import { freePorts, startTroth } from "../../testing/troth.js";
import { folder } from "./phones.js";
import { FRONT_ENDS } from "./schema-changes/clients.js";
import { Comparison } from "./schema-changes/comparison.js";
import { startPostgres } from "./schema-changes/postgres.js";
import { LIKE_ON_LABELS, SCHEMA, Workload } from "./schema-changes/workload.js";

const STEPS = 150;
const { TROTH_SEED = "0", TROTH_SEEDS = "1", TROTH_FRONT_ENDS } = process.env;
const SEEDS = Array.from({ length: Number(TROTH_SEEDS) }, (_, n) => Number(TROTH_SEED) + n);
const PORT = await freePorts();

test.for(SEEDS)(
  "clients agree with PostgreSQL while the schema changes, seed %i",
  { timeout: 600_000 },
  async (seed) => {
    const postgres = await startPostgres();
    onTestFinished(postgres.stop);
    await postgres.connection.query(SCHEMA + LIKE_ON_LABELS);

    const dir = folder();
    const [net, schema] = [join(dir, "net"), join(dir, "schema.sql")];
    writeFileSync(schema, SCHEMA);
    // With one validator, every query sees each write that has been confirmed.
    const shape = ["--servers", "1", "--port", `${PORT}`, "--schema", schema];
    const cluster = await startTroth(["cluster", "up", net, ...shape], /ready:/);
    onTestFinished(async () => void (await cluster.stop()));

    const frontEnds = TROTH_FRONT_ENDS?.split(",") ?? Object.keys(FRONT_ENDS);
    const comparison = new Comparison(net, postgres.connection, new Workload(seed), frontEnds);
    await comparison.run(STEPS);
    const { log, disagreements, counts } = comparison;
    console.log(`Seed ${seed} compared ${JSON.stringify(counts)}`);
    const replay = `Replay it with: TROTH_SEED=${seed} npx vitest run schema-changes`;
    expect(disagreements.length, [...log, "They disagree on:", ...disagreements, replay].join("\n")).toBe(0);
    expect(Math.min(counts.changes, counts.commits, counts.answers, counts.idle)).toBeGreaterThan(0);
  },
);
