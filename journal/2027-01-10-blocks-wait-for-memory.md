---
area: sql
summary: A prefetch hint that was often lost, the allocator's free lists and a serial thread held blocks up; no root, charge or format changes
---

# Blocks wait for memory

## The problem

On twelve machines a block of 1,250 rows took 119 to 180 ms at the median, and execution took 0.85 to 1 core. The aim was 80 ms and much less CPU, with the same roots and charges.

Profiles by function had always been flat. One by instruction was not. A single load in the allocator took 4%, and several of the next were in code whose memory had just been prefetched.
On four threads, the statements' own thread then took over half of a block's time.

## How it was measured

A scratch program, not kept, ran the same blocks over a load of `troth measure --ids random --history` with the default views, and saved after every twelfth. It never synced, and its reads came from the system's cache.
All builds were of the profile `daily`, and reached the same roots. Figures are *measured*, in µs of CPU for a row with its share of saving.

## All together

**These were not run on a quiet machine, and no real server was timed.** The host was a crowded AMD EPYC. On four threads the builds ran in turn, with each thread held to a core. On one they shared a core at the same time.

| Run | Before | After |
|---|--:|--:|
| 8M rows, four threads: ms for the median block of 1,250 | 112, 108, 101 | **76, 71, 68** |
| The same, µs for a row | 250, 238, 222 | 208, 196, 195 |
| 8M rows, one thread: µs for a row | 179, 207, 162 | 142, 167, 121 |
| The same, a few minutes earlier | 149, 203, 171 | 132, 178, 146 |
| 1.5M rows from another seed, one thread | 135, 111, 108 | 107, 94, 92 |
| The same in blocks of 25 | 301, 291, 298 | 261, 241, 243 |

So a block takes a third less time, and a row 11 to 25% less CPU. That would bring 119 ms to about 80 (*computed*), and would not be enough for 180.

## What each change gained

These are from a crowded AMD EPYC at 8M rows. Rivals shared one core at the same time, or took turns block by block on four cores. **Only the figures of one line compare.**

| Change | Threads | Before | After |
|---|--:|--:|--:|
| Prefetch into the first-level cache, and not the second | 1 | 160, 153, 140 | **141, 137, 130** |
| The allocator prefetches the block that it will hand out next | 1 | 159, 128, 127 | **150, 121, 119** |
| An old version's nodes are freed from a queue, with prefetching | 1 | 150, 121, 119 | 146, 118, 117 |
| The views' groups are found ahead | 1 | 143, 169, 120 | 142, 172, 125 |
| A run of links is priced from its route | 1 | 142, 172, 125 | 141, 166, 123 |
| A thread is woken for four batches of reading ahead, and not for each (two runs) | 4 | 158, 162 | **149, 151** |
| The first half of a block is merged while the second runs (two runs) | 4 | 149, 151 | 155, 158 |
| The same, in ms for the median block | 4 | 70, 72 | **64, 65** |

The fourth and fifth were meant for the statements' thread, where they remove about a quarter and an eighth of a profile. An earlier form of the fourth took 9, 18 and 21% off a block on four threads. With the fifth, separate runs went from 55, 61 and 65 ms to 52, 53 and 58.

**The hint.** A small program prefetched 32 random lines of 600 MB, and then changed each with an atomic instruction. That took 319 ns a line with no prefetch, 85 with `prefetcht1` and 26 with `prefetcht0`. No Intel processor was tried.

**The allocator.** A fresh block of mimalloc still starts with the link to the next free one. Reading that word takes inline assembly, since Rust may not read memory that is not initialised. It is the project's second piece of unsafe code.
If a later mimalloc hides the link, the prefetch goes to a useless address, and only the gain is lost.

**The views' groups.** Nobody has paid for them yet. A batch therefore reads at most four rows for each of its transactions, as before, and looks up at most as many that need no read. A block hands over at most 8,192 short groups.
The groups of a row that an update or a delete replaces are now read ahead too. Before, the statements' thread waited for the disk for each of those.

**Merging halfway** is only for tries in which the changes so far reach 256 segments or more, and seldom share one. A view's busy segments would be made twice, which is why early merges of all tries had cost a tenth more CPU.

**Threads.** One, two and four threads took 149, 92 and 61 ms for a block, and 129, 146 and 155 µs for a row. A second run gave 166, 96 and 69 ms, and 143, 150 and 162 µs.
A server now takes the fewest that need at most 80 ms, and not 120. That spends some of the gain on a shorter wait for writes, on hosts that used fewer threads before.

## What failed

| Idea | Result |
|---|---|
| Making room in pricing's hash tables from the first batch's routes | 158 and 160 µs before, 158 and 162 after, and about 1 ms off a block |
| Prefetching up to 2 KB of the allocator's next block, and not three lines | 177, 167 and 183 µs both before and after |
| Giving memory back to the system after 10 s | 155 and 162 µs before, 154 and 161 after |
| Merging early after 35% or 65% of a block | Within the noise of 50% |

## What is left

| Share of a row on four threads | |
|--:|---|
| 25% | Making bases again for folds, updates and views, with reading, unpacking, compressing and writing them |
| 13% | Tails, and hashing them and the bases |
| 12% | The statements' thread |
| 11% | Reading ahead, over half of it for views |
| 10% | The interiors' branches |

Changing only one page of a packed base would save about 2% (*computed*), since its strings must still be opened, and its length decides charges. It was not built.
Folding less often, or keeping the seals of a tail's branches, would save more. The first changes the roots, and both take memory from the tails.

## How it is tested

`merging_halfway` compares roots and charges on one, three and eight threads, with updates, rollbacks and a scan that meets the early merge. It fails if that merge loses a change. `unpaid_reads` checks that the groups of deleted rows are announced to the disk.
`routes_change_no_effort_and_no_look_up` passed on 500 seeds. It fails if pricing by route overlooks a comb. It still passes without the fallback for light branches (32 seeds), or if the run's links are not noted (400 seeds). So those two rest on reading the code.
