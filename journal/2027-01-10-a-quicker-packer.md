---
area: storage
summary: Choosing codes on a sample wins back most of a bulk load's speed; a validator's row is no cheaper, since its profile is flat
---
# A quicker packer

## The problem

A bulk load on 8 cores [had fallen](2027-01-10-500-million-rows.md#what-broke) from about 500,000 rows a second to 218,000, and a first backup's CPU had nearly doubled.
A validator's row cost 10 to 17% more than in 6d5503c6, where the aim was a quarter less.

## The load

Each of a row's five or so index entries is packed twice, once in a sorted run and once in its image, and each packing is checked by unpacking it. Views were not the cause, since the slow run had none.
The packer decoded every row into 400 bytes of cells and moved those about. For each field it then worked out the best widths for up to six codes over all the rows.

- **The packer** reads all rows a column at a time, and compares predictors and centres on 24 sampled rows. Only those within a bit a row of the best are tried in full. A constant field costs one pass.
- **A run** tries only the best guess, and uses zstd's level 1. It is read once, and still takes less room than the result.
- **The sorter** decodes into one buffer, and neighbouring indexes and views with the same condition share the rows that it selects. The merge allocates nothing for a key.
- **A run is synced** while the next index is sorted.

No format has changed. Builds of the profile `daily` ran three times in turn on a quiet AMD EPYC machine, with the first three measures side by side on their own cores. These are the median and the range.

| | 80820cc6 | After | Aim |
|---|--:|--:|--:|
| Thousands of rows loaded a second: 5M rows on 8 cores, to a disk | 255 (249–265) | **448** (430–456) | 500 |
| Its µs of CPU for a row | 25.4 (24.7–26.6) | 14.0 (13.9–14.6) | |
| The same rate for 2M rows with the default views, to memory | 216 (208–219) | 367 (356–404) | |
| Seconds of CPU for a first backup of 300,000 rows with their history | 12.8 (12.1–14.0) | 10.6 (9.9–11.3) | |
| A validator's µs for a row: four of them, 5,000 rows a second, 1M rows | 142 (140–147) | 151 (145–156) | |

Both loads took the same 110 and 108 bytes a row as before, and no more memory. **The aim for the load is missed by a tenth,** and 6d5503c6 did not run beside these.

By mistake, the build that was timed was an earlier one than the one that was kept. It lacked the overlapped sync and the reading ahead below. It ruled a dictionary out by the sample, and it had the choice of instructions that was later taken back.
So the changes were not timed one by one on a quiet machine. These figures are from a crowded Xeon, where rivals ran at the same moment on the same four cores, and only those of one row compare.

| µs of CPU for a row of a load with views, in one run | Without | With |
|---|--:|--:|
| All that was kept | 37.0 | 22.9 |
| Of that, the sorter and the single guess of a run | 22.0 | 19.2 |

The load's files, sampled every 50 ms, never took more room than the result, which was 107.9 bytes a row before and 108.3 after.

| Tried for images | µs a row | Bytes a row |
|---|--:|--:|
| Only the best guess | 23.8 | 109.4 |
| **Guesses within one bit a row** | 24.6 | 108.1 |
| Within two bits | 25.6 | 108.0 |
| zstd's level 4, and not 5 | 24.5 | 109.5 |
| Level 3 | 23.1 | 111.1 |

Ruling a dictionary out when the sample has no repeated value failed a test of 64 values in a cycle. A count of distinct hashes is nearly as quick, and never rules out a good one.

Images now take a third of a load, and runs a fifth. zstd is 19% of the whole, and the two checks 10%. A run's check could be a checksum that is compared when it is read, which would save 3%. But a row that columns do not give back would then fail the load.

## A backup

After the change, packing was 28% of a first backup, and checking chunks 44%, of which half is the last pass over what was written. Most images arrive packed, so keeping those bytes would save about 21%.
That was not built. An image may hold strings that no row names, so a faulty peer could plant any text in the copy, or make it larger.

## A validator's row

**The aim is missed, and no gain was shown on real validators.** The timed build was even 6% dearer, with ranges that overlap. One database with the default views took 125 µs a row before and 103 after in the same runs,
but the older build's slower load overlapped more of that measure, so it shows nothing. Side by side on the Xeon, the kept code took 166, 163 and 164 µs where the old took 168, 166 and 166, for the same root.

This is the database's share, at 2M rows with the default views, in blocks of 1,250 just after a load.

| Share of its CPU | |
|--:|---|
| 26% | Making bases again, for folds, updates and views |
| 16% | Changing tails. A third of that unpacks a tail that was parked in a packed image |
| 17% | Statements, on one thread. Half of that is views |
| 7% | Reading ahead |
| 7% | Compressing and writing images |

No function takes over 6%. Outside the database the profile had what [the last search](2027-01-08-a-cheaper-intake.md) found, which is mostly signatures and the kernel. Nothing is packed while blocks run, since a segment must first be idle.

- **A view's groups are now read ahead.** A cold group was read and hashed on the block's own thread, and read again to be changed. Other threads now read it once for both, within the limit on unpaid reads.
  That saves about 1% of the CPU. It should matter more where the read waits for a disk, which was not timed.
- **A look-up in a base** descends to its page, and no longer passes over every row. That function took 1.3% before, and the total showed no change.
- **Choosing instructions at run time for each summary** showed no gain on the Xeon, may be what made the timed build dearer, and was taken back.

A frame of its own for a tail's text would spare about 3%, and old readers would take it. But so short a frame compresses badly, and a row would take 4% more disk (both *computed*).
