---
area: storage
summary: fjall's tree without fjall; every save goes into files, and hot pages die in a level of their own
---

# Saving and compacting: `lsm-tree` alone, with a hot level

The store that this entry describes has been replaced by [segments with tails](2027-01-05-segments-with-tails.md).

**Decision.** The store uses fjall's tree, `lsm-tree`, without fjall. Every save goes straight into files. We say when files are
merged, and size the levels from the last one. Beside fjall it writes a fifth less and compacts for a sixth less, which is no cure: **a row still costs about 6 KB
of saved pages, and each saved byte is written three to four times.**

**The machine and its disk were shared for every figure,** at a load of up to 130 on 32 cores. One run each.

## The problem

In [the first soak](store.md) fjall wrote 5.9 to 8.6 bytes for each byte saved, and its disk drifted past 250 bytes a row. To see why,
the keys and sizes of 169 saves were recorded: 3.8M rows, on 16M. This is the mean of the last ten saves.

| Pages | MB a save | Of those, written before within 1 save | 4 | 16 |
|---|--:|--:|--:|--:|
| By party: leaves | 22.7 | 19% | 51% | 75% |
| By party: the level above | 28.7 | 42% | 87% | 99% |
| For audits: leaves | 13.2 | 27% | 38% | 52% |
| For audits: the level above | 13.4 | 50% | 70% | 86% |
| Higher levels of both | 10.0 | 91% | 99% | 100% |
| Rows by id, and receipts | 7.4 | 5% | 8% | 10% |

So four fifths of a save is dead within a minute. fjall merged after about every second save (*read*), into a level of 256 MB that could not hold
those pages, and from there into one of 2.5 GB that filled with dead ones. It fixes those sizes when a keyspace is made.

## Options

The record was replayed into `lsm-tree`, in memory, with values and files a quarter of their size. The program is not kept here.
Dead pages leave out the files that a snapshot or a merge still holds. The limit of 250 bytes a row allows 28%.

| Replayed | Written for each byte saved | CPU, s | Dead pages: mean | worst |
|---|--:|--:|--:|--:|
| fjall's sizes: merge 4 files into 256 MB, then 2.5 GB | 4.3 | 42 | 32% | 38% |
| The same levels, 16 files | 2.6 | 29 | 44% | 61% |
| One level above the last: 8 files into 256 MB | 4.4 | 43 | 14% | 25% |
| 8 files into 512 MB | 3.5 | 40 | 18% | 30% |
| 12 files into 288 MB | 3.5 | 35 | 20% | 36% |
| **12 files into 480 MB** (ours, for a store of 5 GB) | **3.1** | 33 | 23% | 40% |
| 16 files into 768 MB (ours at 8 GB) | 2.5 | 37 | 31% | 54% |
| 21 files into 1 GB (ours from 10 GB) | 2.3 | 38 | 41% | 71% |
| Merging everything whenever a quarter is new | 3.9 | 39 | 13% | 22% |
| Values outside the tree, in files rewritten when 40% dead | 2.1 | 55 | 42% | 51% |

The shares are of about 4 GB, so the larger sizes suit only larger stores. CPU times are rough: the machine's load changed between rows.

- **Merging everything** needs room for a second copy meanwhile.
- **Values outside the tree** wrote least, but cost more CPU and left more dead. The small values probably exaggerate its CPU. Its reads also take the tree's lock.
- **Saving half as often** would save 20% fewer bytes, and a quarter as often 37% (*computed* from the record). It costs as much more
  memory and replay. That is left to `save_interval_ms` and `unsaved_bytes`.
- **A tree for each level of pages** was not built: files cannot be added to several trees at once, so a save would not be atomic.
- **A strategy of our own** cannot be written, since `lsm-tree` does not export the types that its trait names.
- **Compression** came [later](memory.md#reading-less), and no figure here has it.
- **Not tried:** other sizes of block, a lower priority for merging, and saving a page as its change.

## Beside fjall

Two builds that differed only in the store ran at the same time, on 16M rows, with no cap. Figures are for laps 3 to 6.
The new one had a hot level of 320 to 450 MB.

```sh
troth measure --from DIR --soak 6 --lap 25 --writes 10000 --queries 200 --cache 1024
```

| At 10,000 rows a second | fjall | now |
|---|--:|--:|
| Compaction, cores | 0.35 | 0.29 |
| A save, p50 ms | 435-634 | 242-375 |
| Written, MB/s | 203 | 163 |
| Written for each byte saved | 4.3 | 3.3 |
| Tables with dead pages, bytes a row | 287-307 | 238-292 |

## The soak

25M rows (4.9 GB), growing to 34M, on 4 cores that others used too, with memory capped at a third. The load on the machine went from 7 to 99.
It ran on the store of `a82fe03`, before the list of files got its guard. Times are the median of the minutes' figures, and
[experiments/soak](../experiments/soak/lsm-tree.txt) has every minute. Every answer verified.

```sh
troth measure --rows 25000000 --seed 7 --load-into DIR
scripts/capped 1620 DIR taskset -c 26-29 troth measure --from DIR --cache 256 --soak 30 --queries 1000
```

| Shared machine and disk | Minutes 1-10 | 11-20 | 21-30 |
|---|--:|--:|--:|
| Rows a second, of 5,000 | 4,997 | 5,000 | 4,961 |
| A block, p50 ms | 85 | 204 | 119 |
| A save, p50 ms | 196 | 290 | 222 |
| Wait, p50 ms | 0.8 | 1.7 | 1.1 |
| Wait, p99 ms | 24 | 38 | 29 |
| The same, in the worst minute | 31 | 81 | 278 |
| Compaction, cores | 0.19 | 0.26 | 0.27 |
| Written, MB/s | 90 | 112 | 117 |
| Written for each byte saved | 3.3 | 3.7 | 3.9 |
| Read, MB/s | 187 | 263 | 270 |
| Tables with dead pages, mean bytes a row | 241 | 244 | 240 |
| The same, at the worst minute's end | **268** | **285** | **259** |
| Resident memory at the end, MB | 911 | 967 | 1,007 |

- **The disk no longer drifts, but it swings.** It was over 250 bytes a row at the end of 7 minutes in 30, since a merge holds its old files and its new.
- **Writes were still growing slowly** at the end, as the last level grew.
- Single minutes fell to 4,522 rows a second, and later ones made up for them.
- **It is not the first soak's twin:** that had 50M rows, a second soak beside it, and slower execution. Compare by the table before this one.

## What went with fjall

There is no journal and no memtable, so no snapshot can be torn, and a failed merge says why. In return every save syncs a new file,
however small. Small files are merged with each other. Between that and the peak, a light load rewrites the hot level about once a
minute, which is up to 20 MB/s (*computed*).

A test kills a writer with SIGKILL just after a commit, at varying moments, until 60 commits are made. After each kill the store must hold
whole commits, and all that were confirmed. It passed 41 runs; the one that was counted had 57 kills. **Power loss was not tried on this store,
nor more than 20 GB,** where it gains a third level.

## RocksDB

It was not run again. In the first soak, at twice the size, it wrote 4.0 to 4.7 bytes for each byte saved, took 0.41 of a core, and kept 231
to 236 bytes a row. What it did better was to size its levels from the last, which is now done here. So nothing seen says that it is worth its build.
