import { Sql, sql } from "troth";
import { expect, test } from "vitest";

test("values stay apart from the text, also in nested parts and lists", () => {
  const large = sql`n > ${10n ** 20n} AND words <> ${"'; DELETE FROM things --"}`;
  const whole = sql`SELECT * FROM things WHERE id IN (${sql.list([1, "2"])}) AND ${large} AND ${null} IS NULL`;
  const { text, parameters } = Sql.spell(whole);
  expect(text).toBe("SELECT * FROM things WHERE id IN ($1, $2) AND n > $3 AND words <> $4 AND $5 IS NULL");
  expect(parameters).toEqual([
    ["integer", "1"],
    "2",
    ["integer", "100000000000000000000"],
    "'; DELETE FROM things --",
    null,
  ]);
});

test("a digit after a value does not name another", () => {
  expect(Sql.spell(sql`${1}0`).text).toBe("$1 0");
});

test("a backslash stays as it was written", () => {
  expect(Sql.spell(sql`'C:\users' '\x41'`).text).toBe("'C:\\users' '\\x41'");
});

test.each([sql`SELECT '${1}'`, sql`SELECT 1 --${1}`, sql`SELECT $1, ${1}`, { text: "SELECT 1", parameters: [] }])(
  "a statement that would not mean what it seems to is refused: %#",
  (statement) => {
    expect(() => Sql.spell(statement as Sql)).toThrow(expect.objectContaining({ kind: "invalid" }));
  },
);

test.each([0.5, 2 ** 53, Number.NaN, new Date(Number.NaN), undefined, {}, [[]], [[1, 2]], "\ud800"])(
  "%s is refused, and not rounded",
  (value) => {
    const part = sql`${value as number}`;
    for (const statement of [part, sql`SELECT ${part}`, sql`SELECT ${sql.list([1, part, 2])}`]) {
      expect(() => Sql.spell(statement)).toThrow("cannot be a parameter");
    }
  },
);

test("a value inside an escaped string is refused, and one after it is not", () => {
  expect(() => JSON.stringify(sql`SELECT E'\' ${1} \''`)).toThrow("inside quotes");
  expect(JSON.stringify(sql`SELECT E'\'', ${1}, 'a'`)).toContain("$1");
});

test("dollar quotes may hold text, but no value", () => {
  expect(Sql.spell(sql`PROPOSE ${"t"} AS $x$ ' $$ $x$`).text).toBe("PROPOSE $1 AS $x$ ' $$ $x$");
  expect(() => Sql.spell(sql`PROPOSE 't' AS $$ DROP MEMBER ${1} $$`)).toThrow("inside quotes");
});
