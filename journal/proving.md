---
area: proofs
summary: Where a warm query's time goes, and what was done about it
---

# Proving: where a warm query's time goes

## The problem

With every page in the cache, the workload's mix took 58 µs a query to prove. A profile put more than half of that in
finding a page's last row, and most of the rest in judging the same nodes again to write them. One node is about 15 varints
to decode and five comparisons. So the gains had to come from touching fewer nodes and rows.

## What was chosen

1. **Count, do not rank.** A subtree that is wholly in the piece, comes before all others and is smaller than the room left
   on the page cannot hold the last row. The search subtracts its count and never opens it. It also stops as soon as too
   few rows remain to fill the page.
2. **The search leaves a survey,** and the writer follows it. The rule never seals a shown row, so whatever the search
   opened, or found a shown row under, is written without being decoded. Only the other nodes are judged, by `Demand` as before.
3. **A sealed summary is decoded once,** to be judged, and is written from that. History tries still decode twice, because
   judging alters their `_until`.
4. **Rows are decoded only as far as the last column that is tested or sorted by.** Their ranks lie in an arena, so that the
   heaps move 32 bytes and not 64 or more.
5. **Judging has a short way for integers,** and an AND stops at the first part that matches nothing.
6. **A wanted subtree is walked inside `trie`,** and a leaf page is fetched into the processor's cache all at once, by reading
   a byte of each line. A real prefetch instruction would need `unsafe`.
7. On the phone, **rows are sorted by one number each,** and compared whole only where that ties.

## Measured

Mean µs a query, on one thread, pages cached but no query repeated within 500 others. Each query counts with its best of
seven rounds, so this leaves out interruptions, and it leaves out HTTP. A cell is the median of three alternating runs
(and their range), on a 32-core machine with a load of 80 to 140. A throwaway program called `State::prove` and `verify`.

| Class | Proving before | Proving after | Verifying before / after (one run) |
|---|--:|--:|--:|
| page | 46 (45-52) | 27 (26-28) | 86 / 77 |
| mine | 46 (43-48) | 21 (20-21) | 67 / 66 |
| free | 129 (125-142) | 78 (69-79) | 105 / 98 |
| total | 6.7 (6.4-7.2) | 5.0 (4.5-5.3) | 9.8 / 9.3 |
| row | 11 (10-12) | 8.1 (6.1-8.4) | 8.6 / 8.3 |
| whole (3,300 rows) | 285 (266-300) | 241 (194-284) | 2,664 / 2,362 |
| **the mix** | **58** (56-63) | **35** (31-35) | 97 / 89 |
| Q1 (13 KB) | 26 (24-30) | 20 (18-22) | |
| Q2 (33 KB) | 124 (109-144) | 74 (73-77) | |
| Q3 | 5.6 (5.6-5.9) | 3.9 (3.9-4.0) | |

The classes ran on 8M rows of the workload. Q1 to Q3 ran on 6M rows in 36 months of 40 funds, whose months are as full as
those of the comparison at 10M. The gain on `whole` is within the noise. `troth measure` gives medians for the same classes.

The 22,500 replies hashed the same before and after. `forgeries::exact` keeps it so: it holds the prover, byte for byte,
against one that judges every node.

Step by step, the mix went from 51 to 34 with 1, 4, 5, most of 6 and the first half of 2; and from 36 to 31 with the rest of 2, and 3.
Without any prefetching, `mine` took 14% longer, `whole` 11% and `free` 9%. Fetching every leaf page that is
followed, and not only wanted subtrees, saved another 14% of `row` and 6% of `free`.

On a machine that ran nothing else, 9346a7b against 2a13183 (which has other changes too), alternately, with
`troth measure --rows 4000000 --saves 1 --questions 1000 --seed 1`. Median µs in each of three runs:

| Class | Proving again, before | after | Proving first, before | after | Verifying, before | after |
|---|--:|--:|--:|--:|--:|--:|
| page | 44, 47, 43 | 40, 36, 23 | 68, 126, 66 | 63, 66, 47 | 157, 178, 157 | 226, 214, 153 |
| mine | 32, 35, 32 | 15, 23, 14 | 127, 208, 126 | 110, 151, 106 | 118, 140, 118 | 119, 163, 118 |
| free | 60, 63, 58 | 35, 49, 34 | 105, 197, 103 | 76, 103, 74 | 151, 175, 151 | 145, 185, 144 |

Even there the runs differ by up to 90%, and verifying a `page` was slower in two of the three; why was not found.
These runs show no gain for the phone. The first time, most of the cost is in pages that are not cached.

## Tried and dropped

| Idea | Result |
|---|---|
| Varints read, or also written, eight bytes at a time | 1% and 4% more instructions on `free`; no change in time |
| Reading subtrees of up to 8, 32 or 64 rows whole, in place of 16 | 8 and 32: within the noise; 64: 6 to 10% slower |
| Touching both children's seals before decoding either | 2 to 7% alone; no clear gain beside fetching the whole leaf page |
| Testing a row's rank before its condition, with comparisons written by hand | 3% fewer instructions on `free`, for 25 lines |
| Counting a subtree also when a few others overlap it | no fewer instructions on `free`, 6% on `page`; needs a guard against a wide frontier |

Not built: remembering which conjuncts an ancestor settled (all of `Condition::judge` is now 7% of `free`'s instructions),
and a way round the cache's lock (look-ups are 7 to 10% of the time, and the profile points at memory, not at the lock).

## Wrong guesses

- That decoding a varint byte by byte was the slow way. Most are one byte, or always of the same length.
- That Q1 and Q2 would be the hard ones. A scan without a limit has no search, and was cheap from the start.

## What is left

`free` is nearly half of the mix. A threshold inside a band of amounts makes the proof itself wide, 85 seals on average,
and each must be judged. A page that is not cached has to be hashed again, which costs more than all of this.
On the phone, merging summaries and hashing take 40% of a `page`.
