---
area: sql
summary: A small grammar, totals as weighted rows, and order in bounded memory
---

# SQL on the phone, and how pieces become an answer

## The problem
The phone must derive the scans from the text itself, or a server could prove the answer to another question. It then has
to make one answer out of pieces that untrusted servers cut wherever they like, in 64 MiB, at one height.

## Choices

**A grammar of our own, on `winnow`.** `sqlparser` adds 522 KB to the wasm after brotli, against 12 KB for a 59-line
`winnow` grammar (*measured* in the research; ours is larger than that one). Text is first cut into tokens, so that every
error has a token to point at. Nesting is bounded twice: the grammar bounds brackets, but `((a+a+…)+a+…)` is far deeper
than its brackets, so the binder counts again. It also counts its work, because BETWEEN reads its left side twice and
forty of them nested would take 2^40 steps.

**A plain plan first, then moves that cannot change it.** The binder makes a plan in which every scan takes its whole
table. `pushdown` moves conditions, orders, limits and totals into scans. Whatever it cannot move is still done on the
phone, so a missing optimisation costs bytes and never truth. The tests ask each condition both ways.

**A group is a row that counts many times.** The first idea was a list of shapes whose totals can be pushed down: one
table; a parent joined to its children; and so on. One rule covers them all: a scan groups by every column that anything
else reads, and each group goes through joins and filters as a single weighted row. `DISTINCT`, `count(DISTINCT x)`,
`sum(CASE …)` and sums by fund name need no code of their own. Links at first led only from rows, so
`entries JOIN funds … GROUP BY name` took a second reply; they now lead from a group's key too.

**Rounds, for order in bounded memory.** The options, when the server cuts pieces along another order than the query's:

| Option | Memory | Why not |
|---|---|---|
| Hold every row, sort at the end | the result | a phone cannot |
| Make servers cut in the query's order | one piece | with no index in that order, the first row alone takes unbounded work |
| **Go through the pieces keeping the first K rows, then again after the last** | K rows | chosen; with no suitable index, n rows take n / K passes |

A piece that does happen to be cut in the query's order is passed on at once. K falls only when memory runs short.

**A page's total is `count(*) OVER ()`.** It is standard SQL, so psql and drivers can ask it, and it is one scan. The
price is that a page past the end has no row to carry the total.

**Averages are fractions.** Floating point would make `HAVING avg(amount) > 100` wrong for large sums.

**The budget counts proof since the last final row**, not in all, since a cap on the total would cap the result.

## What it costs
*Measured* natively on a busy machine, as medians of 20,000 runs of a 100-row page with its totals: 11 microseconds to
parse and plan, 144 to check the proof, and 48 to make the final rows. A special path for plain columns brought the last
to 42, and was not kept.

## Limits
- Groups and orders by expressions are held in memory, and refused beyond it. They could be done in rounds too.
- The phone has no statistics, so the order of a join is a guess from the shape of the conditions.
- `OVER ()` on a join is added up on the phone, from all the rows.
