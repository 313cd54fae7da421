import { sql } from "troth";
import { expect, test } from "vitest";

test("values stay apart from the text, also in nested parts and lists", () => {
  const large = sql`n > ${10n ** 20n} AND words <> ${"'; DELETE FROM things --"}`;
  const { text, parameters } = sql`SELECT * FROM things WHERE id IN (${[1, 2n]}) AND ${large} AND ${null} IS NULL`;
  expect(text).toBe("SELECT * FROM things WHERE id IN ($1, $2) AND n > $3 AND words <> $4 AND $5 IS NULL");
  expect(parameters).toEqual(["1", "2", "100000000000000000000", "'; DELETE FROM things --", null]);
});

test("a digit after a value does not name another", () => {
  expect(sql`${1}0`.text).toBe("$1 0");
});

test.each([0.5, 2 ** 53, Number.NaN, new Date(1500), new Date(Number.NaN), undefined, {}])(
  "%s is refused, and not rounded",
  (value) => {
    expect(() => sql`SELECT ${value as number}`).toThrow("cannot be a parameter");
  },
);
