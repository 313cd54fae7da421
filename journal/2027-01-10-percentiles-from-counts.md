---
area: proofs
summary: A percentile is proven when the least and the greatest values of all the seals agree on it, and a compound query begins again so that a view can serve a later step
---

# Percentiles from counts, and views for later steps

## The problems

A median needed every row: 49 MB for the busiest fund at under 1% of Openhand's data. And a materialized view proves only its own header's height, so
the second step of `SELECT party, sum(amount) * 100 / (SELECT sum(amount) ...)` read every row whenever a block had come since the first.

## Percentiles

| Design | Why not |
|---|---|
| The client bisects on proven counts | It works with old servers, but took 34 to 37 round trips and 15 times the bytes of the last check. |
| The server names a value, and the client then asks for the counts on each side | It takes two round trips. A false value shows only after a true reply, which the client would have to trace back to another server. Exact counts also open every subtree that straddles the value. |
| **The seals' bounds settle the rank** | We built this one. |

The value at a rank is found twice, once as if every row had its leaf's least value and once its greatest. If the two agree, that is the value. So the suggestion has no bytes of its own,
a false one is refused like any other false proof, and the client never searches. The planner only adds a permission to a scan that counts each value, as it does for views. A server
that has no suitable index sends those counts in pages, and the same code then gives the same answer. The permission is sent only under rules 4, since older servers cannot read it.

| Median gift at 80M rows with random ids, in KB | Fund 0 | 7 | 100 | 300 | 1,000 | Charity 0 | Charity 20 |
|---|--:|--:|--:|--:|--:|--:|--:|
| From `entries_audit` | 757 | 303 | 117 | 73 | 41 | refused | 58,480 |
| With `gifts_by_amount` | 4 | 8 | 23 | 24 | 19 | 81 | 79 |

**The default schema misses the target of 50 KB for its busier funds.** The design had measured 30 KB at under 1M rows, and at 2M rows we measured 12 KB for fund 0. But `entries_audit` is a quadtree of amount and time
for each month, so a line at one amount crosses about the square root of each month's gifts. We had hoped that the many gifts of exactly 25.00 would leave enough slack, and they do not.
An index with the amount right after the fund needs one path, but it holds 85% of the rows. It is therefore in [summaries.sql](../examples/openhand/summaries.sql), with the two views of the app's page, and the demo has that file.

A percentile whose proof would not fit in one reply falls back to the counts of every value, as the charities did above. It might instead be narrowed over several replies.

## Later steps

| Design | Why not |
|---|---|
| Servers keep their last few certified states | It would serve transactions too. But a client would have to accept a header below its floor, and each kept state holds memory and erased values. |
| The verifier rewinds a view by the rows that have changed since | It needs no restart, but the greatest groups need a path for each changed group, and it is much new code to trust. |
| A dry run with empty results finds the steps beforehand | It also finds steps that the real run never asks, such as `HAVING sum(amount) > 0`, and those can be large. |
| **The answer begins again, and its first query carries the step** | We built this one. It changes nothing on the server. |

A new beginning takes the place of the step's own round trip, but repeats the bytes of the earlier steps. So after 16 KiB an index is tried first, unless the view can leave groups out.
A step whose `HAVING` differs at each height is carried without it. One whose condition differs at each height is read from an index after 12 beginnings.

- **A server could cut a carried scan into pages,** and leave the other servers with every row. Such an attempt is therefore not shared.
- **The first version began again for a step that it had just read.** `ORDER BY 2` copies its subquery, so the same scan came twice. The first step's piece is now kept as well.

The app needs none of this, since its page asks the one statement that needs a view first. If a statement needs a second page, the page stops and asks the donor.

## What the views cost, and what they gain

Each figure is of one run of `troth measure --queries-per-s 0` at 5,000 rows a second, on 4 cores of a quiet AMD EPYC and 8M rows with random ids. The four ran side by side, three times.

| Schema | CPU µs a row |
|---|---|
| No views | 138, 127, 133 |
| The six default views | 179, 158, 174 |
| The same, once finding a changed group allocated nothing | 154, 158, 173 |
| With summaries.sql too | 221, 224, 242 |

So the six add 12 to 30%, and the earlier 45% came from a crowded machine. The saved allocation is within the noise. A profile spread their cost evenly over hashing, look-ups, pricing and idle threads, with no function over 2.5 µs.

With the default views, 123 of the 151 audit questions are within their result and 50 KB at 80M rows, against 107 without. The commonest miss is a fund's or a charity's groups by party or country, which the optional views are made for.

In the same load, `page`, `free` and `whole` took 99, 110 and 103% of their limits. We did not change that. A random id makes each row and each seal longer, so a cure would code rows against their neighbours, which needs a new format of reply.

## An independent review

Three things broke, and each now has a test that fails without its fix.

- **A new beginning kept the old plan under a new catalogue.** A query could thus show a height at which `*` has another column, and the author of a saved answer could have paired an old catalogue with new rows.
  The answer now returns to the height that it left. We did not plan it again, since its columns may have been announced, and its first replies kept as evidence.
- **The search was dear where it was hopeless.** At 500,000 rows in four indexes that do not sort the values, one reply took 2.1 s of CPU in a test build, against 0.05 s for a page of counts.
  The search now gives up while most values are still undecided, and that reply takes 0.12 s. These are single runs on a busy machine. The bounds for the worst case are as before, and we did not measure the sizes at 80M rows again.
- **The greatest and the least groups counted as one unsteady step,** so the answer asked for all groups.

The rest held. On four validators, of which one was killed or paused every few seconds, four writers ran beside six readers and a liar, with proposals and erasures between them.
Every answer equalled PostgreSQL's at its own height, and each saved answer was verified to the same rows. The queries had percentiles of every type, `FILTER`, groups, subqueries, `AS OF`, later steps, and popular scans that use memos.
Transactions with pending writes agreed too. A reading of the memos found no fault: their key has the catalogue, the scan and the subtree's seal, and an erasure changes that seal.
