// Generated values, foreign keys' actions and BATCH. They have tables of their own, since generated values differ from
// PostgreSQL's, and a transaction cannot query what its cascade has changed.

import { sql } from "troth";
import { asText, FRONT_ENDS, newPhone } from "./clients.js";
import type { Comparison } from "./comparison.js";
import { rowsOf, runOn } from "./postgres.js";
import type { Scenario } from "./scenario.js";

const TABLES = `
  CREATE TABLE orders (id SERIAL PRIMARY KEY, token UUID UNIQUE DEFAULT gen_random_uuid(),
    at TIMESTAMPTZ DEFAULT now(), code INT UNIQUE, n INT DEFAULT 0);
  CREATE TABLE items (id INT PRIMARY KEY, code INT REFERENCES orders (code) ON DELETE CASCADE ON UPDATE CASCADE,
    up INT REFERENCES items ON DELETE SET NULL DEFERRABLE INITIALLY DEFERRED)`;
const CONTENTS = ["SELECT code, n FROM orders ORDER BY code", "SELECT * FROM items ORDER BY id"];

const withTables = new WeakSet<Comparison>();

export async function writeToOrders(scenario: Scenario) {
  const { comparison, random, cluster } = scenario;
  if (!withTables.has(comparison)) await comparison.changeSchema(undefined, { troth: TABLES, note() {} });
  withTables.add(comparison);
  await insertOrder(scenario);
  const some = `code % 3 = ${random.below(3)}`;
  const write = random.pick([
    `DELETE FROM orders WHERE ${some} RETURNING code`,
    `UPDATE orders SET code = code + 1000 WHERE ${some}`,
    "UPDATE items SET up = (SELECT min(id) FROM items)",
  ]);
  await comparison.write([write]);
  await writeInBatches(
    scenario,
    random.pick(["UPDATE orders SET n = n + 1", `DELETE FROM orders WHERE n > 1 AND ${some}`]),
  );
  await cluster.settle();
  const phone = await newPhone(cluster.net);
  for (const query of CONTENTS) {
    const rows = asText((await phone.query(sql.raw(query))).rows);
    comparison.compare(`${query} after ${write}`, rows, await rowsOf(comparison.postgres, query));
  }
}

/** What a transaction is told of its generated values must be what is stored. */
async function insertOrder({ comparison, random, cluster }: Scenario) {
  const code = comparison.counts.commits;
  const generated = "id, token::text, at::text";
  const statements = [
    `INSERT INTO orders (code) VALUES (${code}) RETURNING ${generated}`,
    `INSERT INTO items VALUES (${2 * code}, ${code}, ${2 * code + 1})`,
    `INSERT INTO items VALUES (${2 * code + 1}, ${code}, NULL)`,
  ];
  const frontEnd = random.pick(Object.keys(FRONT_ENDS));
  comparison.log.push(`${frontEnd}: ${statements.join("; ")}`);
  await cluster.settle();
  const client = await FRONT_ENDS[frontEnd]?.(cluster.net);
  const result = await client?.run(statements, async () => {});
  const stored = await client?.run([`SELECT ${generated} FROM orders WHERE code = ${code}`]);
  await client?.close?.();
  await runOn(comparison.postgres, statements, async () => {});
  comparison.counts.commits++;
  const [returned, expected] = [result, stored].map((each) => (each && "answers" in each ? each.answers[0] : each));
  comparison.compare(`the generated values of order ${code}`, returned, expected);
}

async function writeInBatches({ comparison, random, cluster }: Scenario, write: string) {
  const [frontEnd, batched] = [random.pick(["command", "proxy"]), `BATCH ${1 + random.below(3)} ${write}`];
  comparison.log.push(`${frontEnd}: ${batched}`);
  await cluster.settle();
  const client = await FRONT_ENDS[frontEnd]?.(cluster.net);
  comparison.compare(batched, await client?.run([batched]), await runOn(comparison.postgres, [write]));
  await client?.close?.();
}
