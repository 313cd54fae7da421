# The segment store at scale, and what each of its parts earns

[The decision to store tries as segments](2027-01-05-segments-with-tails.md) rested on 45M rows and a few minutes of load. This entry asks whether
it holds at larger sizes, over an hour and on a cluster, and whether each mechanism is worth its code. All figures are *measured* unless marked.

## Each mechanism switched off

Each run had 45M rows on 4 cores, with memory capped at 2,925 MB and 4,167 queries a second beside the writes. The variants ran in turn on one machine,
each going on from the writes of the last, and the unchanged code ran first and last. The switches were temporary and are not kept.

| Switched off | Ids | Effect | Verdict |
|---|---|---|---|
| Tails | random | 1,750 and 3,800 rows a second, from 7,700 and 7,800; reads rise from 3 KB a row to 35 | essential |
| The primary key's Bloom filters | random | 2,200 and 2,500 rows a second; reads rise to 18 KB | essential |
| The same | sequential | none | |
| Patches | sequential | writes rise from 1.8 KB a row to 2.8 or 2.9 | needed for the target of 2.5 KB |
| The same | random | writes rise from 2.7 KB to 4.0 | |
| Reading ahead when a transaction arrives | both | within the noise | **not shown** |
| Reading ahead from the forecast, while a block executes | both | within the noise | **not shown** |
| Both kinds of reading ahead | sequential | on the two steadiest machines, 32,700 and 32,100 rows a second, from 36,000 and 35,700 | about 9% |

Each kind of reading ahead covers for the other. We expected a slow disk to tell them apart, but with the disk limited to 3,000 operations a second
the difference was again within the noise. Both are kept for now, because the first depends on how blocks are executed, which is about to change.
One of them should then go.

The noise is large. The same code on the same virtual machine wrote 8,400 rows a second at one time and 35,200 at another. One machine was starved
by its host throughout, and wrote only 2,300 to 4,400 in every variant. Bytes read and written for each row hardly varied, so trust those most.

## 100M rows

These runs had 4 cores of a quiet machine, with memory capped at 6,500 MB, at commit `37268de`. Each began with a cold page cache, and went on from the
writes of the one before. The second run with random ids was disturbed by the host.

| Three runs | Sequential ids | Random ids | Target |
|---|--:|--:|--:|
| Most rows a second | 19,661; 13,246; 19,121 | 8,471; 9,031; 11,531 | 10,000; 7,000 |
| CPU for a row at 5,000 a second, µs | 137; 131; 116 | 220; 195; 150 | |
| Device reads, KB a row | **8.2**; 1.8; 1.8 | **18.9; 3.6**; 3.0 | 3 |
| Device writes, KB a row | 2.2; 1.7; 1.7 | **4.0; 2.6; 2.6** | 2.5 |
| A block of 1,250 at p99, ms | **161; 179**; 120 | **441; 414; 163** | 150 |
| 5,000 rows executed and stored, ms | 207; 198; 204 | **356; 386; 293** | 250 |
| A query's wait at p99, ms | 7; 8; 6 | 19; 57; 7 | |
| A start after the run, s | 2.6; 4.4; 3.7 | 3.5; 4.2; 5.6 | 20 |
| Memory after that start, bytes a row | 12.6; 13.6; 14.7 | 16.3; 17.7; 19.3 | 25 |
| Disk after the load, bytes a row | 153 | 175 | 250 |
| `page`, `free` and `whole` at p99, of their limits | 99.6%, 97%, 98% | 99%, **111%**, **103%** | 100% |

The first run after a bulk load reads far more than later ones. A load leaves every tail on disk, so the first write to each segment must read it.
A server pays the same after a state sync. Memory after a start was still rising in the last run, since more tails were in memory each time.
