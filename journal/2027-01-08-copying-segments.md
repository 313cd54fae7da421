---
area: recovery
summary: State sync and online backups copy segments and take them back to one height; what limits catching up
---

# State sync and backups by copying segments

**Decision.** A state sync copies the segments of every index from its peers' newest states, checks each chunk under a certified header, and takes it back to the planned height.
A backup is the same copy with its block, and a restore is a state sync from the backup. [docs/storage.md](../docs/storage.md#state-sync) has the mechanism.

## The problem

A state sync fetched each table's rows by queries, sorted them for every index, and built the tries. A review of the first release found that 15 to 30 times slower than copying the file.
It needed room for the rows and the state, sorted and built again after each crash, and left the tails on the disk. A backup meant stopping a validator and copying its secret key.

## Options

No server keeps old roots, and with random ids the peak changes most segments within minutes. Only the last option was built.

| Option | Outcome |
|---|---|
| Peers pin the state of one height | A pin of hours doubles a loaded peer's crowns and disk, and a peer's restart ends the sync |
| Copy the newest segments, and heal until the roots meet | The peak dirties about 25,000 segments a second, or 7M entries, so copying whole segments never converges |
| Copy the stored images as they are | No hash covers their filters or the sizes that execution charges by, and the protocol would depend on the file's layout |
| **Copy the newest segments with the same range of the history, and drop later versions** | Peers keep nothing for the sync, and any peer that has reached the height can supply any chunk |

Fetching all live tries first and the histories later would be simpler. But a history must then be at least as new as the live chunks, and a liar can serve one at a height that no honest peer has.

## Measurements

`scripts/catch-up --rows 2000000` ran four validators on one machine of 32 cores, with 5,000 rows and 2,000 queries a second. The state had 19M index entries with its history. The returning validator had 4 cores. The builds were optimised, without LTO.

| Seconds for the state sync, in three runs | Honest peers | One of three alters or withholds each chunk |
|---|---|---|
| Rows by queries | 20.5, 20.7, 26.5 | not run |
| Chunks | 14.9, 15.7, 15.8 | 16.0, 22.0, 23.8 |
| Chunks, with saves beside the merges, and a second request for a late chunk | **11.5, 11.8, 15.0** | **11.8, 11.8, 16.7** |

The last row is 1.1M to 1.65M entries a second. The first two rows ran in turn, with 12 cores for the peers and the load. The last ran later, with 7, and its two changes were not timed apart.
The validator was ready after 31 to 45 s before, and after 17 to 23 s in the end. That took 68 to 93 s of its CPU before, and 47 to 60 s in the end.

Each peer used 0.1 to 0.3 cores more meanwhile, as before. With 12 cores, the queries' p99 in the median second rose from about 36 to 47 ms, also as before. With 7 it rose from about 45 ms to between 55 and 311. That was not traced.

With `--backup`, before the last two changes, a backup under the same load took 14 to 22 s and fetched 1.17 GB. An update just after it took 2.7 to 4.2 s and fetched 77 to 120 MB, which is about 1 KB for each new row.
A check took 6.7 to 8.1 s, and a restore 12 to 17 s. No request failed. Two runs started the network again with the same totals, and the third met the benchmark's time limit before that step.

**A wrong guess** was that the gain would be tenfold. The old way had become far quicker since the review, and moved 0.9M entries a second here. Chunks also carry every index, where the old way fetched each row once, so a slow link now costs more.

## Catching up after an absence

A validator that was dead for 60 s was ready after 24.6 and 25.6 s, against a goal of 15. In a third run the script failed, because over 1% of one second's queries had no answer.
The executor was busy all the time, at 17,000 rows a second on under two cores, and never waited for a block. The goal needs about 27,000, so more of a block's execution must run in parallel.
Updating the validator's own state by chunks was not built: it would open the store several times, and fetch five times the bytes of the blocks.

While it replayed, its peers applied back-pressure, and in one run 1,286 writes were refused as overloaded. A validator that returns is now exempt for as long as it gains on the chain by half.
Only an absence earns that exemption. Otherwise a slow validator would gain whenever writes were held back, and so end the very back-pressure that it needs. Refused writes were not counted again after that change.

## What an independent review found

- A stranger's request for a chunk had the class of a write. It therefore passed all queries in every queue. It now has the class of a query.
- A state sync whose planned header was of a history that the network had given up waited for ever, even across restarts. The server now drops that plan and stops.
- The test of torn files killed the server before nearly every save, so it damaged few chunks. Another test now waits for a save first.

The review ran the scenario `disks` with seed 107568, on a debug build and a machine with a load average of over 300. No answer was wrong and no write was lost. But three servers with old disks were not current
after 90 s, and one call outlasted its timeout. On four free cores the same fault was over in 23 s, but a time limit ended that run before its verdict.

## Not tested

Nothing ran above 19M entries, under a cap on memory, between machines, or beside the peak's queries.
