---
area: storage
summary: fjall, for its build, though RocksDB ran better in a soak; reads that wait for no compaction
---

# The store: fjall, though RocksDB ran better

The store that this entry describes has been replaced by [segments with tails](2027-01-05-segments-with-tails.md).

**Decision.** The tries' pages live in fjall, behind a small trait. In a soak of 30 minutes RocksDB wrote 40% less for each
byte saved, and its disk did not drift, where fjall's did. Waits, memory and CPU were close. fjall stays because it builds in
one CPU-minute, where RocksDB needs 25 and clang. **It is a close call, and neither passed the soak cleanly.** Commit `c364376`
holds the store in RocksDB, in 120 lines.

## The problem

Each block overwrites thousands of scattered pages of a few KB, while queries read others. At full scale a server holds
150-250 GB (estimated), far more than its memory. So the store must:

- keep up with the writer when the data does not fit in memory;
- give readers a snapshot of exactly one height, or an honest server sends proofs that fail;
- reopen after a crash with whole batches only;
- report damaged data, and not return it.

## The first choice, among four

Measured with made-up pages, before Troth existed. The program is not kept here.

1.5M pages of 4 KiB on average (6.1 GB), on 4 cores with a 256 MB cache in the store. One writer commits about 8,000
pages each second, while three readers draw Zipf pages as fast as they can. Memory is capped at 1.5 GB unless a row says
otherwise. `a / b` is two runs, and a single figure is the worse of them.

| | RocksDB 11.8.1 | fjall 3.1.13 | redb 5.0.1 | LMDB (`heed` 0.23) |
|---|---|---|---|---|
| Load, MB/s | 365 / 352 | 325 / 336 | 157 / 209 | 490 / 596 |
| Commit, p50 ms | 64 / 72 | 84 / 95 | **1,012 / 805** | **634 / 657** |
| Commit, max ms | 106 | 131 | **3,912** | 803 |
| Checkpoint, max ms | 442 | 33 | 644 | 1 |
| Reads, thousands a second | 73 / 65 | 76 / 70 | 46 / 63 | 62 / 63 |
| Read, p99 µs | 325 | 222 | 546 | 484 |
| No cap: commit, p50 ms | 70 | 96 | 361 | 284 |
| No cap: reads, thousands a second | 313 | 313 | 334 | 1,199 |
| Bytes written for each byte | 3.2 / 3.5 | 2.4 / 2.4 | 4.8 / 4.8 | 2.1 / 2.1 |
| Disk afterwards, GB | 5.4 | 6.3 | 10.3 | 10.0 |
| Reopening after `kill -9`, worst ms | 146 | 820 | 209 | 1 |
| Whole after `kill -9` | 7 of 7 | 6 of 6 | 6 of 6 | 6 of 6 |
| Torn snapshots, of 3-11M opened | 0 | **58,354** | 0 | 0 |
| Flipped bits in the data file | error | error | **wrong data** | **wrong data** |
| Clean release build, CPU time | **25 min** | 47 s | 29 s | 20 s |
| Needs from the system | g++, libclang | nothing | nothing | a C compiler |

- redb fell behind the writer in all four capped runs. LMDB kept up, but its commits took 7 times as long as fjall's.
- All four returned an error and reopened whole after a failed fsync and after a full disk (one try each).
- Keeping values outside the LSM tree cut the bytes written to 2.4-3.0 for RocksDB and 1.7 for fjall. In a 60 s soak at
  5 times the rate it doubled RocksDB's reads, but grew to 11.2 GB on disk against 6.1, as garbage collection lagged.
- Committing once in 10 s wrote 36% fewer bytes, but took 0.6-0.8 s each time in RocksDB and fjall.

## What failed first: fjall can show half of a batch

Both of fjall's runs at 5 times the rate died on a snapshot whose pages were newer than its own record of the height. It takes under half a
second to reproduce with default options (5 of 5): one thread commits batches that set 8,000 keys to one number, while
another opens snapshots and compares the first key with the last.

The cause, read in `lsm-tree` 3.1.10 (`upgrade_version_with_seqno`): a flush or compaction that finishes raises the
visible sequence number past a batch that is still being applied. One search found no report of it upstream.

That ruled fjall out, and our first choice was RocksDB. But the cause suggests a cure: let only the writer open
snapshots, between commits, and share them with readers. That way **170M reads across 2,728 batches saw nothing torn**,
and 40 of 40 kills reopened whole and wrote again.

## The soak

One database of 50M rows (9.75 GB) on 4 cores, with its memory capped at 3,250 MB, the system's cache of files included. It is
offered 5,000 rows a second in blocks every 250 ms, and saves every 3 s. It was 50M and not 100M because under 60 GB was free.
It is asked **1,000 verified questions a second, not a server's 4,167**: signing and verifying share its cores, and at 4,167
the rows fell behind.

```sh
troth measure --rows 50000000 --seed 7 --load-into DIR
scripts/capped 3250 DIR taskset -c 0-3 troth measure --from DIR --soak 30 --queries 1000
```

**The machine and its disk were shared, for every figure below:** between the two soaks, which overlapped for 27 minutes, and
with builds and tests that kept the other 24 cores full. One run each, on the execution of `c83e54e`, before proving was made
faster. Times are the median of the minutes' figures. [experiments/soak](../experiments/soak) has every minute.

| Shared machine and disk | fjall: minutes 1-10 | 11-20 | 21-30 | RocksDB: 1-10 | 11-20 | 21-30 |
|---|--:|--:|--:|--:|--:|--:|
| Rows a second, of 5,000 | 4,918 | **4,612** | **4,109** | 4,913 | **4,590** | 5,295 |
| A block, p50 ms | 159 | 188 | 133 | 167 | 201 | 175 |
| A save, p50 ms | 565 | 558 | 512 | 389 | 364 | 344 |
| Wait, p50 ms | 1.7 | 2.1 | 2.1 | 2.3 | 2.8 | 2.5 |
| Wait, p99 ms | 61 | 70 | 66 | 76 | 80 | 81 |
| The same, in the worst minute | 108 | 349 | 127 | 113 | 443 | 492 |
| Resident memory at the end, MB | 1,605 | 1,653 | 1,687 | 1,733 | 1,777 | 1,834 |
| Tables and indexes with dead pages, mean bytes a row (195 at first) | 236 | **253** | **259** | 231 | 231 | 236 |
| History; receipts and headers, MB at the end | 12; 562 | 24; 1,095 | 34; 1,571 | 12; 561 | 24; 1,094 | 37; 1,707 |
| Written, MB/s | 205 | 244 | **299** | 142 | 156 | 206 |
| Written for each byte saved | 5.9 | 7.1 | **8.6** | 4.0 | 4.5 | 4.7 |
| Read, MB/s | 217 | 292 | 359 | 108 | 130 | 174 |

Flushing and compacting took 0.52 of a core in fjall, and 0.41 in RocksDB. Both loaded at about 290,000 rows a second on 4 cores.

- **Waits did not drift** in either, and every answer verified.
- **Neither held the rate throughout.** fjall averaged 4,546 rows a second, and RocksDB 4,933. Late in the run the cores were a
  quarter idle, waiting for the disk. RocksDB made up its arrears once fjall's run had ended and left the disk to it.
- **fjall's disk drifted** past the target of 250 bytes a row, and its writes were still growing at the end. Its levels have fixed
  sizes, 0.25 and 2.5 GB here, and they fill with newer copies of pages. RocksDB sizes its levels from the last one.
- **Memory crept** by 4 to 5 MB a minute in both after the tenth. The soak's own tally of pages is about 1 MB of that
  (*computed*). [memory.md](memory.md) corrects that.

## What the soak changed

A first pair of runs was stopped after 11 minutes. With 1,500 questions a second and no reading ahead, both took only 3,440 rows a
second. But fjall's wait at p99 was **164 ms against RocksDB's 52**, and its memory 1,839 MB against 1,637.

- **Reads no longer take fjall's lock.** A compaction holds it while it syncs the list of files and deletes the old ones (*read*), and
  a trace showed 20 to 50 ms for each file deleted. A snapshot now holds the memtable and the files itself. That uses parts that
  fjall exports but does not document, so its version is pinned.
- **A save of 32 MiB or more goes straight into files,** past the journal and the memtable. A save at peak is about 100 MB. Small
  saves keep to the journal, or an idle server would rewrite a level every few seconds. A program that mixed both kinds was killed
  60 times, and each time reopened whole, with every confirmed commit.

The table above has both changes; they were not measured apart. RocksDB ran with its log off and a flush for each save.

**Not tried:** other sizes of levels; lower priority for compactions, since one that falls behind stops the saves; and values kept
outside the tree, because fjall frees such a file only when one compaction covers every reference to it (*read*).

## Why fjall all the same

RocksDB's build is paid again for each cargo profile, by everyone who tries the demo: 7 minutes on 4 cores, so about 13 on two.
Debian 12's prebuilt library is four major versions behind the crate's. What it would buy is disk, not waits. So with fjall, **ask
for a disk that can write 300 MB/s and read 400 all day,** and change to RocksDB if the disk's speed or wear becomes the limit.

The risk is fjall's short record (read in changelogs and trackers; issues may have closed since):

| | Corruption and loss | Online backup | Upkeep | Largest use found |
|---|---|---|---|---|
| fjall | Lost inserts in 3.0.0 (`lsm-tree` #230, fixed). Open: writes hang after a kill (#257); silent loss when the journal is damaged midway (#311) | none (#52) | active; mostly one author | 89 GB |
| RocksDB | Recently, mostly in optional features | checkpoints | Meta; monthly | Solana, 565-750 GB |
| redb | Four releases in 2026 fixed data loss | none found | very active | ord, about 100 GB |
| LMDB | No checksums; corrupt after a hard shutdown (monero #898) | full copy | mature | Monero, about 200 GB |

Two things soften it. The store is not the only copy: the height goes in the same batch as the pages, so the block log
can be replayed from there, and eleven other servers hold the same state. And the trait keeps a change of store small.

## Not measured

Power loss during a large save, a disk that is not shared, hours of running, and more than 100M rows. [sizes.md](sizes.md) has
shorter runs at other sizes.
