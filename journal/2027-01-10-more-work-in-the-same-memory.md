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

The importer sends 4,000 rows in a transaction under rules 4, and goes back to 1,500 once one has been rejected for its work.
