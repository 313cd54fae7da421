// The README's known issues. Each test asserts what should hold, and is expected to fail with its bug's id.

import { sql } from "troth";
import { expect } from "vitest";
import { knownIssue } from "./known-issue.js";
import { charity, HONEST, phone } from "./phones.js";

knownIssue("G18", "a transaction does not commit without a statement that comes late", async () => {
  const client = await phone();
  let runLate = async (): Promise<unknown> => undefined;
  await client.transact(await charity(), async (transaction) => {
    await transaction.run(sql`INSERT INTO jars VALUES (9801, 5)`);
    // A timer, or a callback of `forEach` that waits for something else first, does the same.
    runLate = async () => transaction.run(sql`INSERT INTO jars VALUES (9802, 5)`);
  });
  await Promise.allSettled([runLate()]);
  const { rows } = await client.query(sql`SELECT id FROM jars WHERE id IN (9801, 9802)`);
  await client.write(await charity(), sql`DELETE FROM jars WHERE id IN (9801, 9802)`);
  expect(rows, "G18").not.toHaveLength(1);
});

knownIssue("G53", "a client whose storage was cleared still refuses an older header", async () => {
  const [before, key] = [await phone(), await charity()];
  let seen: bigint | undefined;
  // A reply that is held back stands in for a server that lags.
  const lagging: typeof fetch = async (url, init) => {
    const reply = await (await fetch(url, init)).arrayBuffer();
    if (seen === undefined) {
      const outcome = await before.write(key, sql`DELETE FROM jars WHERE id = -1`);
      seen = outcome.status === "committed" ? outcome.height : expect.fail(outcome.status);
    }
    return new Response(reply);
  };
  const cleared = await phone({ servers: HONEST.slice(0, 1), fetch: lagging, maxAgeMs: 60_000, timeoutMs: 60_000 });
  const { warrant } = await cleared.query(sql`SELECT id FROM lines WHERE id = 1`);
  expect(warrant.height, "G53").toBeGreaterThanOrEqual(seen ?? 0n);
});
