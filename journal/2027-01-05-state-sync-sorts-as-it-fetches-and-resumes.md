---
area: recovery
summary: Chained checksums for a state sync's files; the time, memory and disk of a bulk load
---

# A state sync sorts as it fetches, and resumes after a power loss

An independent review found that a state sync started again from nothing after a power loss (3 of 3), and took 61 to 75 s for 4.3M rows.

## Resuming

The plan was written without a sync, and a piece was known to be whole only by its last byte. Now both are synced, in frames with checksums.
Each checksum is seeded with the one before. A checksum of the frame alone would not do: a lost write can bring back a whole frame of an earlier
attempt, which began at another cursor. The tests kill the server at random moments, and truncate, zero or scramble its files. No real power was cut.

## Speed

A profile of the bulk load had no large item: hashing took 12%, and comparing keys 9%. The load was slow because its steps took turns.
So a batch is now sorted while the next one fills, by abbreviated keys, and a state sync sorts while it fetches. The rules between rows are checked on a sample,
which spares a second merge. Runs are compressed, and give their space back as they are read.

All figures are single runs on a shared machine of 32 cores, at a load of 50 to 140 (*measured*). **The times are noisy, and the memory and disk are not.**

| Bulk load, with 8 threads | Before | After |
|---|--:|--:|
| 8M rows in a RAM disk: rows a second | 458,000 | 986,000 |
| CPU for each row, µs | 6.5 | 6.6 |
| Most memory, MiB | 847 | 333 |
| 25M rows with random ids, on a shared disk, capped at 1,620 MB: rows a second | 364,000 | 343,000 |
| CPU for each row, µs | 12.0 | 9.8 |
| Most memory, MiB | 830 | 364 |
| Most disk, MB, for a result of 4,400 | 9,302 | 4,404 |

We expected the CPU for each row to fall further, but compressing the runs takes about what the quicker sort saves. The load on a disk gained no speed;
we suspect its new syncs, and did not check. The loads at 25M rows also differ in their schemas: the later one summarises three more columns.

| State sync of 12M rows with random ids, on 4 shared cores | Idle chain, capped at 780 MB | 5,000 rows a second, capped at 384 MB |
|---|--:|--:|
| Seconds to fetch and sort, and to build | 29 and 31 | 22 and 61 |
| CPU for each row, µs | 8.1 | 9.0 |
| CPU at the peers for each row, µs | 1.9 | 2.1 |
| Most memory, and most dirty pages, MB | 300 and 26 | 200 and 19 |

At those rates 45M rows take 225 to 310 s, and 90 to 100 s of each of 4 cores (*computed*). The replay of the blocks since then comes on top.
Rows are still decoded by the verifier and encoded again, since that is only 4% of the fetching. Tables with text keys, which were one part, are now cut too.
