# The store: fjall, with snapshots opened only between commits

**Decision.** The tries' pages live in fjall, behind a small trait. **This is provisional**: RocksDB measured as the
safer store, and a long soak on a large store is to settle it.

Figures were measured on 2027-01-04 with made-up pages, before Troth existed. The program is not kept here.

## The problem

Each block overwrites thousands of scattered pages of a few KB, while queries read others. At full scale a server holds
150-250 GB (estimated), far more than its memory. So the store must:

- keep up with the writer when the data does not fit in memory;
- give readers a snapshot of exactly one height, or an honest server sends proofs that fail;
- reopen after a crash with whole batches only;
- report damaged data, and not return it.

## The options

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

## What failed: fjall can show half of a batch

Both of fjall's soaks died on a snapshot whose pages were newer than its own record of the height. It takes under half a
second to reproduce with default options (5 of 5): one thread commits batches that set 8,000 keys to one number, while
another opens snapshots and compares the first key with the last.

The cause, read in `lsm-tree` 3.1.10 (`upgrade_version_with_seqno`): a flush or compaction that finishes raises the
visible sequence number past a batch that is still being applied. One search found no report of it upstream.

That ruled fjall out, and our first choice was RocksDB. But the cause suggests a cure: let only the writer open
snapshots, between commits, and share them with readers. That way **170M reads across 2,728 batches saw nothing torn**,
and 40 of 40 kills reopened whole and wrote again.

## Why fjall

With that rule it passed the tests that mattered, at close to RocksDB's speed. It builds in under a minute with no
system packages. RocksDB took 7 minutes on 4 cores, so about 13 on two, again for each cargo profile: everyone who tries
the demo would wait for that. Debian 12's prebuilt library is four major versions behind the crate's.

The risk is fjall's short record (read in changelogs and trackers; issues may have closed since):

| | Corruption and loss | Online backup | Upkeep | Largest use found |
|---|---|---|---|---|
| fjall | Lost inserts in 3.0.0 (`lsm-tree` #230, fixed). Open: writes hang after a kill (#257); silent loss when the journal is damaged midway (#311) | none (#52) | active; mostly one author | 89 GB |
| RocksDB | Recently, mostly in optional features | checkpoints | Meta; monthly | Solana, 565-750 GB |
| redb | Four releases in 2026 fixed data loss | none found | very active | ord, about 100 GB |
| LMDB | No checksums; corrupt after a hard shutdown (monero #898) | full copy | mature | Monero, about 200 GB |

Two things soften it. The store is not the only copy: the height goes in the same batch as the pages, so the block log
can be replayed from there, and eleven other servers hold the same state. And the trait keeps a change of store small.

## Limits of the measurement

Not tried: power loss, more than 6 GB, or hours of running. fjall's soak was not repeated with the cure. Runs had 3 to 32
commits, and short runs understate what an LSM tree writes. Settings were chosen beforehand, not tuned. The disk was
virtual and shared, and a cache miss cost about 0.2 ms; a slower disk will cut the reads.

What would settle it: an hour's soak at 50 GB or more, with kills.
