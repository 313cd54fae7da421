import { expect, test } from "vitest";
import { callUnless } from "../src/calling.js";
import { Sql, sql } from "../src/sql.js";

test.each([
  [1_800_000_000_000, "1800000000000001e-6"],
  [1_800_000_000_250, "1800000000250000e-6"],
])("a warrant's time of %d ms names just its block as a parameter", async (ms, spelt) => {
  const answer = await callUnless(undefined, async () => ({ warrant: { time: new Date(ms) } }));
  const sent = await callUnless(undefined, async () => ({ outcome: { warrant: { time: new Date(ms) } } }));
  for (const { time } of [answer.warrant, sent.outcome.warrant]) {
    expect(time.getTime()).toBe(ms);
    expect(Sql.spell(sql`${time}`).parameters).toEqual([["time", spelt]]);
  }
});
