---
area: sql
summary: Rules 4 give a transaction's changes 1,800,000 more units and a block 3,000,000, and bound their memory directly, so that the reserve does not grow
---

# More work in the same memory

## The problem

5,000 of Openhand's payments take 1,350,000 units beside 200,000 rows, and 1,530,000 beside 8M. A transaction had 600,000. Materialized views add about a fifth.
A block of 2,000,000 units held about 14,500 rows in time-ordered batches, which leaves no margin at 50,000 a second.

Work was also the only bound on memory. [The reserve](../docs/storage.md#the-reserve) counts 57 MB for a transaction's rows and 70 MB for each of three blocks' nodes, and both follow from the two limits.

## The options

| Option | Outcome |
|---|---|
| Raise the limits to 2,400,000 and 3,000,000 | The reserve would grow by about 400 MB (*computed*). The least server of an upgraded network would not start, and a capped one would lose most of its tails |
| Limits that follow the stated capacity | A vote reads no state, so a block's validity cannot depend on a row. The capacity is also room beyond the data, and not the reserve |
| Lower the prices of changes | `work_per_s` and `member_work` would silently mean four times as much, and the slowest validator would fall behind |
| **More work only while the memory is counted and small** | Chosen |

The forecast already gives the nodes that a change makes, from the rows alone. So under rules 4:

- Each change to an index raises its transaction's limit by its own price, up to 1,800,000 in all. Searches, rules and found rows still have 600,000.
- Once the transaction has made 32 MB of nodes or stored 16 MB, the extra is taken back. It is then no worse off than under rules 3, and what it can store stays within the 40 MB that the capacity counts.
- A block ends at 3,000,000 units or 38 MB of nodes. With its last transaction that is the reserve's 70 MB.
- A block's least work stays at 2,000,000, so it holds no more transactions than before.

| *Measured* in units and counted bytes | Units | MB of nodes |
|---|--:|--:|
| 5,000 payments with random ids, beside 8M rows | 1,530,000 | 17.7 |
| 1,000 updates of payments there | 1,550,000 | 10.6 |
| A full block of 22,000 rows with sequential ids, beside 200,000 | 3,040,000 | 16.3 |

A leader cannot know a block's nodes beforehand, and what does not fit is logged at its member's cost. So it allows only as much work as fitted the limit in the last large block.

## What it costs

- The costliest transaction can take four times as long, which is 2 s of CPU, and the costliest block about twice as long. Most of the extra work runs on all cores.
- An honest leader can overrun its part by more, so voters tolerate a debt of 16,200,000 units where they tolerated 7,800,000.
- The count is an estimate for changes that share a segment. I first gave it to the loan's meter too, which then missed a heavy block in its test, so the meter keeps the upper bound.
- At 500M rows paths are about six branches longer, and 5,000 payments with random ids may pass 32 MB (*computed*).

The importer sends 4,000 rows in a transaction under rules 4. It sends 1,500 beside materialized views, and once one has been rejected for its work.

## An independent review

**What held.** `same_everywhere` runs the same blocks under rules 3 and 4, with chains of branches, long keys, a view, scans in later windows and rollbacks. Roots, charges and counted nodes agree on 1, 2 and 8 threads, with no cache and a paged interior, and after 1,100 saves.
Four validators on 1, 2 and 32 cores took three imports and single writes while three were killed in turn. Each server then proved exactly the acknowledged rows. The same held under rules 3 with two validators of Troth 0.2.1, where no batch was rejected.

**What was mended.** The tolerated debt and a leader's credit followed the newest rules, so they had grown under rules 3 too. They now follow the network's.
80 inserts below deep keys counted 38 MB of nodes for 580,000 units, which ends a block. A member's place in the next blocks went by its work alone, so leaders now count its nodes as well.

**Memory.** The largest peak of one block under rules 4 was 60 MiB, on 1 or 8 threads, where the reserve has 210 MB. With the least budget it was 49 MiB. A search of 160 cases found none larger.
The reserve's table does not count the versions that early merges keep, which can be two of 24 MB, nor 8 MB of routes. No case came near needing that.

**Time.** The costliest transaction that this search found took 845 ms of CPU in a debug build. One member that repeated an update of 1,800 deep rows raised the others' median wait for a write from 0.17 to 0.74 s, and the longest of 44 to 3.3 s.
Under rules 3, which reject that update, the figures were 0.43 and 2.2 s. The machine was crowded, so only the ratio says anything.

**With the default views,** beside 8M rows with random ids. The figures are millions of units, of which a transaction's bytes take about 0.1.

| Rows | Funds | Of one day | In order of date | Scattered over five years |
|---|--:|--:|--:|--:|
| 5,000 payments | 50 | 1.82 | 2.38 | rejected |
| 5,000 payments | 2,000 | 2.34 | rejected | rejected |
| 4,000 payments | 2,000 | 2.04 | 2.17 | rejected |
| 1,500 payments | 2,000 | 0.95 | 1.02 | 1.44 |
| 5,000 donations | 2,000 | 0.94 | 1.21 | 2.29 |

1,000 updates of payments took 2.13. So the promise of 5,000 rows is not kept for every batch, and PR3 stays open for those.
