---
area: runs
summary: One database held 500M rows in 57 GB and kept its share of the peak for ten minutes in capped memory; blocks, device writes, two kinds of reply and the bulk load miss their targets.
---

# 500 million rows

Openhand has 500M rows, and Troth had never held more than 100M. Every figure for the full size was computed. [An earlier try](2027-01-10-where-the-time-goes.md#the-bulk-loads-room) filled the disk while it sorted.

## Method

A release build of 0363962e ran on an otherwise idle virtual machine with 32 AMD EPYC cores, 128 GiB of memory and 85 GB free on ext4. The seed was 3499921934.

```sh
troth measure --rows 500000000 --ids sequential --load-into db
scripts/capped 32500 db taskset -c 0-3 troth measure --from db --lap 60 --warm-up 0 --paced 10 --flat-out 0 --saves 3
scripts/capped 32500 db taskset -c 0-3 troth measure --from db --lap 20 --warm-up 0 --paced 1 --flat-out 1 --saves 3
```

The cap is 65 bytes a row, and includes the system's cache of the file, which was emptied before each start. The database chose a cache of 3,660 MiB.

**Each figure is from one run, and no older build ran beside it.** The ids were ordered and the rows had no history, since nothing larger fits that disk. So random ids at this size, and 200M rows with their history, have still not been run.
This is one database with no network, so a wait lasts from when a query was due until its answer was verified in the same process. It leaves out the class `whole`.

## The load

It took 977 s on 32 cores, which is 512,000 rows a second, in 6,063 MiB of memory. The result took 57.5 GB, or 115 bytes a row. I had expected 54 GB, and the target is 110 bytes.
The disk's use was sampled every 10 s and was highest at the last sample, so the load needed no more room than its result.

## Ten minutes at the peak

The database wrote 4,998 rows and answered 4,167 queries a second. All 2.5M answers were verified, and none failed. There was no warm-up.

| Minute | Wait p50, ms | Wait p99, ms | Block p99, ms | Worst save, ms | CPU for a row, µs | Read for a row, KB | Device writes for a row, KB | Cores busy | Memory, GB | Disk, bytes a row |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | 0.6 | 6.2 | 150 | 241 | 157 | 15.3 | 4.0 | 2.9 | 10.6 | 117 |
| 2 | 0.5 | 5.1 | 114 | 158 | 145 | 9.1 | 3.6 | 2.6 | 11.2 | 119 |
| 3 | 0.5 | 4.8 | 122 | 165 | 139 | 6.2 | 3.4 | 2.5 | 11.7 | 120 |
| 4 | 0.6 | 5.4 | 129 | 212 | 147 | 4.5 | 3.2 | 2.8 | 12.1 | 121 |
| 5 | 0.7 | 25.6 | 295 | 503 | 157 | 3.4 | 3.0 | 3.0 | 12.4 | 123 |
| 6 | 1.4 | 16.7 | 334 | 578 | 178 | 2.7 | 2.9 | 3.4 | 12.7 | 124 |
| 7 | 0.8 | 8.2 | 215 | 408 | 166 | 2.2 | 2.7 | 3.3 | 13.0 | 125 |
| 8 | 0.8 | 8.5 | 209 | 401 | 169 | 2.0 | 2.7 | 3.3 | 13.2 | 126 |
| 9 | 0.7 | 7.5 | 201 | 347 | 164 | 1.9 | 2.7 | 3.2 | 13.4 | 127 |
| 10 | 0.7 | 7.3 | 190 | 343 | 164 | 1.8 | 2.7 | 3.2 | 13.6 | 127 |
| All | 0.7 | 8.6 | **271** | 578 | 159 | **4.9** | **3.1** | 3.0 | 13.6 | 127 |
| Target | | | 150 | | | 3 | 2.5 | | | 160 |

The machine's cores waited 38 s in all for their host during this run, so some of minutes 5 and 6 may be noise.

| Measure | After the load | After 3.06M more rows |
|---|--:|--:|
| Time to start, s | 4.8 | 14.3 |
| Memory at the start, MiB | 5,120 | 7,646 |
| Of that, interiors and tails, MiB | 4,198 and 360 | 4,223 and 2,542 |
| A block of 5,000 rows with its save, median and worst of three, ms | 268 and 283 | 193 and 241 |

Those blocks were timed after each run's laps, and their target is 250 ms. The guess for a start had been one to two minutes, before this round's work on it.

After the second start, a lap of 20 s wrote 4,939 rows a second with a wait of 11.3 ms at the p99. The next lap ran flat out, and wrote **10,746 rows a second** beside all the queries, where the target is 10,000.
In that lap the wait was 12.8 ms and a block took 200 ms, both at the p99, and the worst save took 412 ms.

## Replies

These are 2,000 verified replies of each class after the ten minutes, with no time readings. The second run's differed by under 2%.

| Class | Median, bytes | p99, bytes | Share of its limit |
|---|--:|--:|--:|
| `page` | 10,469 | 11,395 | **101%** |
| `mine` | 9,429 | 9,748 | 96% |
| `free` | 12,083 | 51,937 | 98% |
| `total` | 2,738 | 2,839 | 95% |
| `row` | 2,497 | 2,554 | 85% |
| `whole` | 29,393 | 962,068 | **103%** |

## What broke

Nothing crashed, and no lap fell behind the peak by more than 1.2%. These are left:

- **From the fifth minute on, blocks and saves were slower, and stayed so.** The worst save of a minute doubled, and the p99 of a block rose by over half. The second run was as slow on a quiet host. The cause is not known. A profile of minutes 4 and 8 is the next step.
- **Ten minutes did not reach a steady state.** In the last minute the process still grew by 155 MB. The file grew from 57.5 to 64.2 GB, which is 2.2 KB for each new row, as the writes warmed the indexes.
- **The time to start tripled** as the tails grew sevenfold. It may pass 20 s in a longer run, though that target is for 100M rows.
- **The bulk load is less than half as fast as it was.** A load of 8M rows on 8 cores ran at 218,000 rows a second, and took 109 bytes a row. Earlier builds made 484,000 to 552,000, and the target is 500,000.
  The sorted runs and the result are now packed, which is the likely cause. That was one run, and not beside the old build.
