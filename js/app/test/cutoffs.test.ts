// A test's cluster is minutes old, so a chain that has run for a year is modelled here.

import { expect, test } from "@playwright/test";
import { cutoffsOf, isBackDated } from "../src/cutoffs";

const DAYS = 372;
const dateOf = (day: number) => new Date(Date.UTC(2026, 0, 1 + day));
/** One block a day. The newest, which is the first that is too late for December, has no header yet. */
const headers = Array.from({ length: DAYS - 1 }, (_, n) => ({ height: BigInt(n + 1), ms: BigInt(+dateOf(n + 1)) }));

for (const daysLateMax of [7, 9, 45, 3000]) {
  test(`the cutoffs find exactly the back-dated among entries up to ${daysLateMax} days late`, async () => {
    const rows = Array.from({ length: DAYS }, (_, n) => n + 1).flatMap((day) =>
      [0, (day * 7919) % daysLateMax, daysLateMax].map((late) => {
        const at = dateOf(day - late);
        const month = new Date(Date.UTC(at.getUTCFullYear(), at.getUTCMonth()));
        return { at, month, written: dateOf(day), version: BigInt(day) * 65_536n };
      }),
    );
    const lastWrites = new Map(rows.map((row) => [+row.month, row]));
    let lookups = 0;
    const cutoffs = await cutoffsOf([...lastWrites.values()], async (from) => {
      lookups++;
      return headers.find(({ ms }) => ms >= from);
    });
    const late = rows.filter(({ at, written }) => +written >= Date.UTC(at.getUTCFullYear(), at.getUTCMonth() + 1, 8));
    expect(rows.filter((row) => isBackDated(row, cutoffs))).toEqual(late);
    expect(late.length > 0).toBe(daysLateMax > 7);
    expect(lookups).toBeLessThanOrEqual(late.length ? 14 : 0);
  });
}
