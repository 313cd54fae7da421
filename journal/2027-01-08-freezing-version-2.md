---
area: testing
summary: Twelve chains, two stores and six archives freeze rules 2 and the formats of 0.2.0
---

# Golden files freeze version 2

## The problem

Rules 2 and the new formats were tested only against files that the same build had written. Once they are released, a changed price or layout would fork a chain or lose data, and no test would notice.

## Decisions

| Choice | Reason |
|---|---|
| The six old chains are recorded again under rules 2, two of them shorter, beside six new ones | The prices are shared, but a change that is gated on a field of rules 2 would pass the old files. The twelve take 1.6 MB |
| The founders and the closing height follow the old fields of a recording | The files of version 1 then keep their encoding. The replay reads every other boundary from the state |
| Stores with spilled tails and paged crowns come from the chains' recorder | A real server needs over a gigabyte of memory, so a small network never spills. The store of `hostile-keys` took 0.9 MB and was left out. The two that are kept take 0.2 MB, and one has combs |
| The archived network drops a validator, and adds none | A newcomer's addresses are on the chain, so a test could not move them to free ports. The chain `epochs` covers newcomers |
| The interrupted state sync gets its chunks through a relay that passes only eight | Progress is saved every 2 s, and so small a state could be copied before that |

## Mutations

We took 47 prices and limits that rules 2 added, raised and lowered each by one, and replayed the chains. One build read the mutation from its environment. The first recording caught 90 of the 94.

| Missed | Why | Added |
|---|---|---|
| The price of a revoked column, one way, and the price for each byte of uniqueness by `lower()`, both ways | They were lost in rounding | Both constraints, on the table whose 800 rows rise by one byte each |
| One more byte in a job's batch | Too few batches ended at the edge | 24 more passes over the table, with writes between them |

All 94 now fail a test. The limit of 1,024 tables and the limits on a regular expression and on an index's condition were not mutated, and no chain is at their edges.

## What failed

One test and two recordings met a chain that stood still for over 10 s. The load average was between 500 and 1,400, and one `fsync` of one byte took up to 15 s when we timed it after the last of them.
The failed test's archive was then started 22 times with no gap of over 2 s, and the recording succeeded on a file system in memory. So the disk is the likely cause, but that is not proven.

## On the released code

Execution and saving were made faster after the first recording. The released code recorded the same twelve chains, byte for byte. Its stores differed, so those and the archives were recorded again.
The tests of the archives also pass with the clock five years ahead.

`golden/check_upgrade.py` then took twelve servers from ca92e14 to the release, once in each way, on loopback on a shared machine.

| Way | Confirmed writes, all kept | Longest time without one |
|---|--:|--:|
| After `SIGTERM` | 72 | 2.5 s |
| After `SIGKILL` | 30 | 3.2 s |
| One server every 4 s | 270 | 27.2 s |
| With one restored from an old backup | 87 | 3.3 s |

In the third, neither release has a quorum for the 20 s from the fourth stop to the ninth start.
