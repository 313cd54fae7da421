---
area: sql
summary: Decimals, integer widths and dates with PostgreSQL's meaning; PostgreSQL as a second oracle
---

# PostgreSQL decides what a statement means

## The problem

An independent review sent the same statements to Troth and to PostgreSQL 15. Honest servers gave wrong numbers, marked as verified.
The differential tests could not see this: their oracle is SQLite, and they translate each statement for it, so they compared Troth
with our own idea of the dialect.

| Statement | Before | Now, and in PostgreSQL |
|---|---|---|
| `sum(a) FILTER (...) / sum(a)`, `sum(a) / 100` | 0; the remainder dropped | a decimal, with PostgreSQL's digits |
| `DATE '2026-03-01' + 31`; `a::date - b::date` | seconds | days |
| `at >= '20260301'`; `at >= '2020'` | unix seconds | 1 March 2026; an error |
| `TIMESTAMP '... +05'`, `DATE '... -05'` | the offset was applied | it is ignored |
| `'abcdef'::varchar(3)` | `abcdef` | `abc` |
| `sum(a / 2), sum(a / 2.0)` | one aggregate, shown twice | two |
| a `--` comment that ends in a lone CR | swallowed the `WHERE` | ends there |
| `x ISNULL` | `x`, with an alias | a test for NULL |
| `SELECT DISTINCT ... OVER () ... LIMIT` | a server could choose among tied rows | ties are broken by the selected values |

Reading the binder found more of the same kind. `sum(n) / 2` differs between an `INTEGER` and a `BIGINT` column, which were one type.
Quoted hex without `\x` was read as hex, where PostgreSQL takes the characters. `round(n)` of an integer, a float parameter and `x'ff'`
are types that Troth lacks. `max(at) - min(at)` is an interval. A division by zero in `HAVING`, `FILTER` or a `CASE` was NULL. The splitter
did not know `E'\''` or `$$`, so text inside such quotes could run as a statement. A SELECT without FROM went to the proxy's lax interpreter.

## Decisions

**Decimals, not exact fractions.** Averages were exact fractions, and the review suggested dividing sums in the same way. But rounding is part
of PostgreSQL's answer: `1 / 3.0 * 3 = 1` is false there, and would be true with fractions. No rounding at the end can repair a condition.
So `Decimal` follows PostgreSQL's rule for the scale of a quotient. It has 128 bits; a result of over 38 digits is an
error. We did not try a library. None that we know has that rule, and one with unbounded digits would need limits of its own and add to
the browser's download. `NUMERIC` columns will be the time to look again. The bindings now give a decimal where they gave a fraction.

**Integer widths and `TIMESTAMP` are real types.** To keep "64 bits under every name" as an extension was not possible, because both
databases answer `sum(n) / 2`, and differently. They are stored as before.

**Dates exist in expressions.** Refusing `date + 31` took as much code as answering it, since either needs to know that a value is a date.

**Quoted times have a small parser of their own.** The general ISO 8601 parser accepts forms that PostgreSQL refuses or reads differently.

**Only a query's `WHERE` and `ON` forgive errors,** since only they are judged on rows that a proof hides. One pass over the formula gives them that
meaning, and the evaluator is otherwise strict. The other extensions are listed in [docs/sql.md](../docs/sql.md#what-troth-accepts-and-postgresql-refuses).
`min` and `max` of bytes and booleans, and `x'..'` beside a `BYTEA`, stay because PostgreSQL has no other answer for them, and the tests of proofs use them.

**Equal numbers with different scales** would have been a new way for a server to choose: the first of 1.0 and 1.00 to arrive would name the
group. The one with more places does.

The browser's download grew from 248 to 260 KB in Brotli (*measured*, with a few other changes in it), so its test's limit rose to 265 KB.

## The oracle

The test starts a PostgreSQL server and sends it and Troth the same text and the same parameters. It compares names, types and printed
values, and both tables after each write. The generator leaves out brackets, mixes types, takes values from the edges of each range, puts
comments and odd spaces between tokens, and swaps tokens for PostgreSQL's keywords. A statement that only PostgreSQL refuses must match a
listed extension by its error. For an arithmetic error, a second query must show that it came from a row outside the answer. The test fails
unless a quarter of the statements give rows and under a tenth are refused by Troth alone.

    TROTH_SEED=70000 TROTH_STATEMENTS=200000 cargo test -p troth-lab --test agreement postgres -- --nocapture
    TROTH_SEED=1000 TROTH_STATEMENTS=20000 cargo test -p troth-cli --test troth against_postgres -- --nocapture

| *Measured* | Statements | Differ | Both answered (with rows) | Both refused | Only Troth refused | Only PostgreSQL refused |
|---|--:|--:|--:|--:|--:|--:|
| In process, on seeds not run before | 212,800 | 0 | 107,764 (58,564) | 91,755 | 9,708 | 3,573 |
| Through `troth proxy` and four servers | 20,016 | 0 | 9,478 (7,417) | 9,298 | 825 | 415 |

The counts include the INSERTs that fill each case's tables. `./check` runs 20,000 in process and 3,000 through the proxy. With four of the
fixes undone, the first reported 158 differences, and five of the regression tests in `answers/meaning.rs` failed.

Earlier runs, of about 700,000 statements, found no wrong value from a query on equal tables. They found statements that only
PostgreSQL refuses: `x / y at` (it expects `AT TIME ZONE`) and `x / y operator`, a parameter that is deduced to have two types, `public.t.x` where `t` is an
alias, and narrow integers that overflow in a write. Through the proxy they found wrong column names, and that its interpreter read
`SELECT a < FROM t WHERE false` as a query on no table. All are fixed. Three findings were counted under extensions instead: grouping by an
equivalent expression, a `HAVING` that PostgreSQL tests before `WHERE`, and its errors for a constant `CASE` or `COALESCE` when no row is shown.
The last finding came after 400,000 statements, so rarer ones of this kind probably remain.

Not covered: the proxy's interpreter of catalogue queries, binary formats, foreign keys and `UNIQUE` (SQLite is their oracle), and
versions of PostgreSQL other than 15. Where a query groups or sorts, numbers that differ only in trailing zeros count as equal if the
exact comparison fails, because PostgreSQL's own choice among them depends on its plan.
