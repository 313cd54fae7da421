---
area: proofs
summary: Partial indexes, an OR proven in parts, totals by bands, a planner that prices proofs in bytes, and the choice of Openhand's indexes
---

# Partial indexes, split proofs and a planner that prices bytes

## The problem

An independent review asked 51 audit questions of 80M rows. Only 14 stayed within their result and 50 KB, and 23 took over 1 MB. No index had a country or a category, and one that held every row cost a write 20 to 41% more.
An OR across columns read the whole table. With more indexes, the planner missed the best by up to 54 times.

## Partial indexes

The condition is an attribute in the catalogue's trailer. A proposal's table is encoded without a trailer, so its conditions follow it.

The verifier decides the implication itself. Trying both sides of every AND against every OR takes exponential time, and a stranger writes the query. So each node of the index's condition has a bit, and one pass over the query computes which of them follow.
It reasons about "true" and "false" and never "not true", which keeps NULLs out. Tests compare it with every pair of comparisons, and with random trees, on every row that could tell them apart.

Execution uses a partial index too, unless its condition has arithmetic: a row for which that is undefined is not in the index, and so could not fail the statement as it would by any other. A partial index cannot be unique, since that needs a new kind of constraint.

## The server splits an OR

The review proposed that the client ask two scans. That was not built, for three reasons. The client has no counts, so it cannot know whether a split pays, nor which side is the larger, which must come first.
Its reader, joins, read sets and saved answers all assume one scan for a table. And a limit would be filled once for each side.

So a piece may come in parts, much as it comes in eras. The server names which alternatives go to which index, and the verifier makes the parts' conditions from its own scan.
The first release would call such a proof a lie, so only networks of rules 2 get one. A cursor cannot say that one part is finished, so each page repeats the later parts, and a split is made only if those fit in half a page.

The comparison with SQLite passed while an honest split with a limit was wrong: the search reused one decoded summary for two layouts. Small tables are seldom worth splitting, so nearly all its splits were the hostile prover's.
A measurement found it, and `answers/audits` now tries the real prover's splits.

## FILTER and CASE

A scan for each filter would have had the same faults as a split on the client. Instead a column that is only compared with constants is grouped by the bands between them, and a band's least value stands for it, as a period's start does.
This changes the scans of a query, under rules 2 only. **Whoever builds the upgrade of a network from rules 1 must plan a query again when its first reply shows newer rules,** or a saved answer from that moment will not verify.

## The planner

| Option | Outcome |
|---|---|
| Fit the old estimate of rows to bytes | Not built. It stops above the segments, where a ragged edge and a scattered column look alike |
| Prove the scan in every index, under growing budgets | Not built. It is exact, but a costly query would read the disk once for each index |
| **Descend all indexes by the real rule, sample wide levels, and always advance the cheapest** | Chosen |

For a limit it first finds the page's last row, which is the same in every index. Execution keeps the old estimate under both versions of the rules, and the benchmark's six classes are still chosen from the schema alone.

With 16 indexes over the payments of 33M rows, it was never over twice the best on 92 questions. Choosing then took up to 5 ms. Counting a quarter of a path for each open subtree, and taking at once an index that needs under 2 KB, were added after that, and were not measured apart.
With the nine indexes of the schema at 8M rows, it was within 1.1 times the best on 111 questions. Choosing took 0.07 ms at the median, 1 ms at the 90th percentile and 2.7 ms at most, which is often five to ten times the proof itself.

## Which indexes

Twelve candidates were loaded together, and 92 questions about payments were proven in each. Of those, 35 were the review's, and the rest were written for this by kind: a filter or two, a range of time or amount, and a total, groups or a page.
Every set of candidates was then scored by how many questions stayed within their result and 50 KB.

| Indexes of payments, beside that by day | 2 | 3 | 4 | 5 | 6 | 7 |
|---|--:|--:|--:|--:|--:|--:|
| Questions, of 92 | 51 | 61 | 70 | 74 | 76 | 77 |

Five also just fit the 275 bytes a row that the disk may take. Interleaving category with country lost to two plain orders. An index by payee gained nothing by this measure, since `entries_by_party` sends one payee's 600 rows in 42 KB, and one by amount alone gained little. Both are in `more-indexes.sql`.
The index by charity and country then got days in place of a quadtree, which took a charity's week from 356 KB to 57 KB.

[Performance](../docs/performance.md#audit-questions) has the figures of the chosen set. The benchmark's six classes took the same bytes, and the same time within the noise.
A network with quotas and proposals now has over 32 tries, though, so each of its proofs has one more hash of 32 bytes.

## An independent review

It found no way to hide, repeat or miscount a row. `answers/audits_at_random` is its comparison with a network of rules 1, over past heights and rows that move in and out of the partial indexes.

Before it saw the indexes, it wrote [50 questions](../examples/openhand/more-audits.sql) from the table's columns. At 8M rows with random ids, 41 stayed within their result and 50 KB, and six more within 90 KB.
The others were one fund's greatest payees (385 KB), the total of all reversals (787 KB), and the donations to one country, which were refused. They were not run at 80M rows.

The documents' limits had been scaled, so it measured them at 8M rows with random ids and the solvency rule:

| | Three indexes | Nine indexes |
|---|--:|--:|
| Work units of a one-row transaction, in blocks of 1,250 | 270 | 340 |
| Its bytes of quota | 851 | 1,078 |
| Work units for each row of a large insert: the usual mix, and payments alone | 133 and 141 | 183 and 320 |
| The same for an update | 560 and 565 | 812 and 1,373 |
| Bytes of crowns and filters for each row | 5.3 | 8.3 |

So `limits.work_per_s` carries 6,200 rows a second and not 7,700, which is still above the peak. But an import's batch of 2,000 payments could exceed the limit on work, and would then be rejected and sent again in parts. A batch now has at most 1,500 rows.

## What is not done

- The greatest groups, a `LIKE '%text%'`, donations by country, and a busy fund's days stay costly.
- A partial index cannot be added to a table that has rows. `State::with_catalogue` checks a finished index by its count, which a partial one would fail.
