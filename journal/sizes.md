---
area: runs
summary: One database at 8M, 25M and 100M rows with its memory capped, and a guess at 500M
---

# One database at 8M, 25M and 100M rows

The store that this entry describes has been replaced by [segments with tails](2027-01-05-segments-with-tails.md).

**The target for a block is missed at both sizes.** 5,000 rows executed, hashed and stored on 4 cores took 225 ms at 8M (target 150),
and 553 ms at 100M with memory capped (target 250). At 100M it still took 5,000 rows a second, since a server reads a transaction's
pages ahead while it waits. **8M rows do not run in a third of their size:** peak writes need about 1 GB.

These figures are from before the changes in [compaction.md](compaction.md) and [memory.md](memory.md).

One database without a cluster, on 4 cores, at commit `741e9bc`, one run each. **The machine and its disk were shared, for every
figure:** the first 8M run and the 25M run had another soak or a bulk load beside them. Every answer was verified.

```sh
troth measure --rows 100000000 --seed 100 --load-into DIR    # 38 GB at its peak
scripts/capped 6500 DIR taskset -c 0-3 troth measure --from DIR --cache 1024 --soak 4 --queries 1000
```

The cap counts the system's cache of files. The soak is the one of [store.md](store.md); its figures are the range over its laps.
Waits are inside the process, from when a question was due until it is verified, for all classes but `whole`.

| Shared machine and disk | 8M, no cap | 8M | 25M | 100M | 500M, *extrapolated* |
|---|--:|--:|--:|--:|--:|
| Data, GB | 1.6 | 1.6 | 4.9 | 19.6 | *98* |
| Cap, MB; cache of pages, MiB | none; 512 | **1,300**; 256 | 1,620; 384 | 6,500; 1,024 | *33,000* |
| **Soak:** laps × seconds | 3 × 20 | 3 × 20 | 3 × 30 | 4 × 60 | |
| Questions a second | 4,167 | 1,000 | 1,000 | 1,000 | |
| Rows a second | 4,937-5,002 | 4,931-5,003 | 4,953-5,007 | 4,979-5,001 | |
| Wait, p50 ms | 0.4-0.5 | 0.5 | 0.7-1.0 | 0.5-0.7 | *about 1* |
| Wait, p99 ms | 6-8 | 6-20 | **28-371** | 23-26 | *as the disk allows* |
| A block of 1,250 rows, read ahead, p50 ms | 70-100 | 49-56 | 68-109 | 61-81 | *70-100* |
| CPU, cores | 2.5-3.0 | 1.7-1.9 | 2.0-2.4 | 2.0-2.4 | |
| Resident memory at the end, MB | 1,264 | 968 | 1,171 | 2,047 | *cache + 1,100* |
| Written, MB/s, last lap | 135 | 128 | 138 | 198 | *over 300* |
| Tables and indexes after the load, bytes a row | 195 | 195 | 196 | 196 | *197* |
| The same with dead pages, at the end | **353** | **344** | **255** | 219 | *up to 255* |
| **Then 5,000 rows, not read ahead:** executed and hashed, p50 ms | 140 | 270 | 538 | 440 | *450-600* |
| The worst of 20, ms | 230 | 826 | 3,897 | 906 | |
| Their share of a save, ms | 85 | 63 | 107 | 113 | *130* |
| **Then replies:** `page`, bytes at p99 | 9,658 | the same | 9,839 | 10,052 | *10,300* |
| `mine` | 8,102 | | 8,298 | 8,385 | *8,600* |
| `free` | 31,179 | | 37,650 | 39,289 | *42,000* |
| `total` | 2,118 | | 2,140 | 2,298 | *2,400* |
| `row` | 2,198 | | 2,232 | 2,355 | *2,450* |
| The class nearest its limit, `whole` | 90% | | 92% | 93% | *95%* |

- **8M at a third, 520 MB, was killed for memory** in two runs of three, with a cache of 64 MiB. The third had mimalloc's huge pages and
  delayed purging off (`MIMALLOC_ALLOW_THP=0 MIMALLOC_PURGE_DELAY=0`), as had one of the killed, and took 1,200 to 2,300 rows a second.
  Beyond its cache, a database at peak holds 0.7 to 1 GB. With a cache of 128 MiB it fell to about 3,000 rows a second.
- **Dead pages are a fixed cost** of up to 3 GB at these sizes, so they weigh most on a small database.
- **Receipts take 190 bytes a transaction,** about as much as its row with all its indexes, and they grew steadily. History took 4 bytes a write, as 2%
  of writes are corrections. The founding's rows have neither. The block log is not part of this measurement.
- These soaks are too short for compaction to settle. The one of 30 minutes, at 50M rows, fell behind and wrote 300 MB/s.

## How 500M was extrapolated
None of that column was measured. A path grows by one node each time the rows double, so reply sizes continue their slope from 8M to 100M
for 2.3 more doublings. The cap keeps its proportion, so about as many reads miss, and times should grow little. fjall gains a level of 25 GB,
which adds to its writes and its dead pages. Had all 500M rows come as single transactions, their receipts would add about 95 GB.
