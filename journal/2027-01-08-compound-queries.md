---
area: sql
summary: Subqueries, windows and set operations are worked out from plain plans at one height, by the evaluator that the proxy uses too
---

# Compound queries

An independent review found that Troth answered 12 of an auditor's 30 questions, and an earlier study 6 of TPC-H's 22. The rest needed subqueries, windows, set operations, intervals or functions.

## Options

| Option | Result |
|---|---|
| Embed DataFusion or DuckDB over proven scans | Not built again. The earlier study found proofs 600 and 5,000 times as large for two totals, since neither pushes totals down, and 146 MB of code for DataFusion (second-hand) |
| Run a correlated subquery once for each outer row | Not built in general, since each run is a round trip. It is kept for a `LIMIT` with an index and up to 256 values, where it alone gets the limit into the scan |
| Evaluate each relation once for all its outer values, from plain plans | Built |

`Answer` must be cloneable between replies, because each server may go on from its own cursors. So the evaluator cannot be a future. It unwinds when it lacks rows, and starts again from the root with a log of finished stages.
A query that one plan answered before is still bound by the old path, which keeps its scans and keeps the new code out of a donor's download.

`now()` is the date of the block that is read. The device's clock would make a saved answer's scans unrepeatable, and nothing would prove it.

The proxy's catalogue queries need arrays, object ids and 1,000 signatures that no phone should carry. So the proxy keeps its parser and its type check, and lowers a query to the same relations.
Its own joins, groups, sorts, unions, recursion and regular expressions are gone.

## Figures

All were measured once, against one server on loopback, on a machine with a load average of over 100, so they show growth and little else.
All 30 questions and all 22 queries gave PostgreSQL 15's rows at both sizes. TPC-H with only its primary keys took 5.4 s in all at scale 0.01 and 49 s at scale 0.1, through the proxy. PostgreSQL, with one more index, took 1.6 s and 3.2 s.

Each cell has the milliseconds for a table of 20,000 rows and for one of 200,000. All but the comparison of rows are over the whole table. The first two columns include starting a process.

| Query | Command | Proxy | JavaScript | Python |
|---|--:|--:|--:|--:|
| `now()` in `WHERE` | 99, 213 | 104, 183 | 43, 247 | 14, 119 |
| Groups by local day | 111, 450 | 94, 306 | 73, 334 | 21, 165 |
| `ILIKE` and text functions | 91, 633 | 80, 576 | 140, 1,235 | 42, 355 |
| A page after a comparison of rows | 14, 48 | 51, 51 | 9, 8 | 7, 2 |
| Correlated average | 145, 1,862 | 137, 1,585 | 231, 3,260 | 106, 1,450 |
| `EXISTS` with other values for every row | 355, 5,918 | 317, 5,268 | 500, 12,348 | 180, 4,994 |
| `EXCEPT` | 57, 757 | 112, 962 | 119, 1,287 | 40, 815 |
| `FULL JOIN` | 76, 1,273 | 114, 1,603 | 144, 2,493 | 65, 2,060 |
| Moving sum | 61, 620 | 98, 741 | 129, 1,512 | 42, 625 |
| `DISTINCT ON` | 69, 678 | 106, 913 | 121, 2,053 | 44, 617 |
| Medians | 58, 680 | 88, 867 | 108, 1,929 | 34, 603 |

`EXISTS` was the worst. After this table it was changed to stop at the first partner, and not to group rows by their own key.

## What went wrong

- TPC-H's fifth query was one plan already, and ran out of its 256 MiB of proof at scale 0.1. A plan reads an unindexed table again for each batch of keys. Such totals are now read table by table.
- Random statements against PostgreSQL found that a floating-point constant counted as equal to a constant of another type, so `DISTINCT` showed one column for another.
- A query no longer needs a `FROM`, so `SELECT 1 AS aBEGIN;` became valid, and a script that was cut off there committed its writes. The test of damaged scripts caught it.
- A correlated total with an inequality still holds every pair of a key in memory. Adding up each outer row's partners during the join would mend that.
