---
area: proofs
summary: Audit questions at 80M rows, and a planner that sees a column through signs, factors and units
---

# Signs and units in audit questions

## The problem

The audit questions had been measured at 8M rows, and only in part at 80M. We loaded all 80M, with random ids, and an independent review wrote [50 more](../examples/openhand/harder-audits.sql) from the columns alone.
We changed only their dates and the spelling of their parties, to fit the data.

**Four in five were to stay within their result and 50 KB, and 27 of these 50 did.** The earlier review's 50 fell from 41 at 8M rows to 38. So the earlier figures were too kind.

One miss was a fund's balance, `sum(CASE kind WHEN 'donation' THEN amount ELSE -amount END)`, at 34 MB. The same question with two `FILTER`s took 3 KB.
We then tried 24 ways to write ordinary questions, and found more that hid a column from the summaries.

| Question about one fund, at 80M rows | Bytes before | After | By |
|---|--:|--:|---|
| The balance by `CASE`, or by `amount * CASE ... END` | 4,071,749 | 2,377 | multiples |
| `sum(-amount)`, `sum(amount * 0.01)` | 4,071,749 | 2,287 | multiples |
| `sum(abs(amount))` | 4,071,749 | 5,750 | multiples, in two bands |
| `max(at::date)` | 3,199,073 | 2,287 | extremes |
| `count(id), count(memo)` | 5,525,720 | 2,287 | counting rows |
| `WHERE amount / 100.0 > 10000` | 13,308,771 | 7,926 | units |
| `ORDER BY amount / 100.0 DESC LIMIT 10` | 13,308,771 | 6,935 | units |

That makes 28 of the 50. The target stays missed. Distinct donors, medians, duplicates, the greatest payees and searches in memos cannot be proven from today's summaries, whatever the indexes.

## Options

- **Rewrite `sum(-x)` as `-sum(x)`.** Not built. It would hide the overflow of a single row, which PostgreSQL reports.
- **Ask for the column's least, greatest, sum and count, and evaluate the formula at each.** Chosen. A summary holds all four, so they cost no more bytes. A row overflows only if one at an extreme does.
- **Do the same for `sum(amount / 100.0)`.** Not built. Each row's quotient is rounded, to a number of places that depends on its size. It still takes every row, as do `sum(coalesce(amount, 0))` and an order by `abs(amount)`.

These change a query's scans, so they are version 3 of the planner. Validators need no change.

## Checks

Tests compare versions 2 and 3 at the edges of 64 bits, and the comparison with PostgreSQL passes. An independent review ran 2,506 random queries through a client of each version, against servers of 0.2.0.
Rows, scales and errors were equal, except that 300 such sums in one query are now too long to send. Five replies more than doubled, in orders that no index has, and 92 fell to under half.
