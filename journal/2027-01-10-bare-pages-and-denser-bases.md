---
area: proofs
summary: Cold pages are pruned without their nodes, busy bases take half the cache, and a memo outlives unrelated writes; proving is 14% cheaper, and the aim of a third was missed
---
# Bare pages and denser bases

**The aim was a third less CPU for proving with a small cache. These changes save about 14%, so it was missed.** No stored byte, hash or proof changes.

## The problem

This is one profile of the workload's mix on 8M rows with random ids, their history and the six views, with 28 MB of cache. No function had over 5%.

| Part of proving | Share |
|---|--:|
| Opening bases: the read, LZ4, the image's codes, and the seals above the pages | 23% |
| Making all the nodes of pages | 12% |
| Decompressing and decoding pages | 11% |
| Opening tops | 11% |
| Planning, judging summaries, searching and writing | 43% |

A trace of the cache showed that a busy base of the audit index took 59 KB, of which its rows were about 22.

## What was built

1. **A page is pruned [bare](../crates/trie/src/bare_page.rs).** Only the subtrees that the proof may hide are sealed, and the hashes of all pages are worked out together at the end. A page's nodes are made and cached only at its seventh visit, so a large cache still ends up with them.
   A bare page is not hashed up to its stored seal. It has its image's checksum, as a page that is shown whole always had, and the client checks the proof.
2. **The branches above rows are counted in vectors,** where a stack mispredicted a jump for nearly every row.
3. **A packed base is unpacked once a second reader asks for it.** Until then it held its image, its decompressed text and its decoded rows together.
4. **A total tries its plain index before it matches the views,** which had been over a third of its time.
5. **A top is made from the seals that its tail stores** for every four rows, and those small pages are pruned bare too. A tail in a packed image has no such seals.
6. **A [memo](../crates/database/src/prove/subproof.rs) is reused after a write to its subtree.** A write to a fund came between 31% of the pairs of its `page` queries (*computed*), and only a tenth of those writes touch the answer.
   The proof is written with the old last row and the old steps of each unchanged subtree. It is kept if it shows the same rows, and is otherwise found again.

## What each change gained

A scratch program executed a block and then proved 1,042 queries, in turn, and timed the proving thread. Its file was in the system's cache. Twelve release builds, each with one more change, ran side by side on a quiet machine of 32 cores, three times.
All gave the same hash of all replies, and a fiftieth of the replies were verified. The changes were tuned on another seed.

| µs a query | 8M rows, 28 MB, blocks of 1,250 | 25M rows, 87 MB, blocks of 1,250 | The same with blocks of 5 | Mean | Reads a query, in the three |
|---|---|---|---|--:|---|
| Before | 88.5, 86.7, 90.6 | 89.2, 84.6, 83.1 | 86.0, 83.4, 82.6 | 86.1 | 0.67, 0.60, 0.58 |
| Prefetching into the first level | 91.0, 92.6, 88.2 | 86.9, 87.4, 86.8 | 80.5, 82.4, 79.8 | 86.2 | |
| **1, bare pages** | 82.7, 84.5, 81.3 | 81.1, 78.3, 79.0 | 79.6, 77.8, 74.3 | **79.8** | 0.62, 0.56, 0.55 |
| 2, counting | 85.5, 82.5, 78.2 | 84.4, 79.4, 78.0 | 73.2, 74.8, 75.1 | 79.0 | |
| **3, unpacking** | 77.1, 75.3, 71.8 | 76.8, 76.6, 75.6 | 71.2, 77.8, 68.8 | **74.6** | 0.57, 0.53, 0.51 |
| 4, totals | 79.2, 78.7, 72.4 | 80.3, 77.1, 77.9 | 74.5, 72.5, 70.3 | 75.9 | |
| Varints' ends, taken back | 77.7, 80.9, 77.0 | 80.2, 76.5, 73.4 | 70.4, 70.9, 70.3 | 75.3 | |
| A later heap, taken back | 78.5, 78.5, 74.7 | 78.3, 78.2, 76.3 | 77.2, 72.9, 69.7 | 76.0 | |
| **5, tails** | 76.6, 74.9, 72.3 | 76.0, 73.9, 72.6 | 68.1, 70.1, 69.7 | **72.7** | |
| Summaries in vectors, taken back | 77.6, 74.3, 76.3 | 80.4, 74.0, 76.1 | 70.8, 70.7, 69.1 | 74.4 | |
| 6, memos | 77.3, 71.6, 70.0 | 75.3, 74.2, 72.0 | 73.4, 72.6, 71.8 | 73.1 | 0.55, 0.52, 0.51 |
| Patched bases, taken back | 77.2, 77.2, 71.9 | 75.2, 74.3, 74.1 | 67.5, 69.5, 71.3 | 73.1 | |

The means vary by about 2%, so only changes 1, 3 and 5 stand out there. The others were kept for these figures, from a crowded machine, where the two builds that were timed shared one core:

- Change 2 took `count_branches` from 2.3% of a profile to 1.1%.
- Change 4 took `total` from 43 µs to 23. On the quiet machine all changes together took it from 16–21 to 11–13.
- Change 6 took `page` from 41 and 51 µs to 36 and 42, and its reads from 0.26 to 0.20. It gains nothing without writes.

In the first setting, `free` went from 178–188 µs to 148–160, `mine` from 108–113 to 98–104, `page` from 45–47 to 34–37, and `row` from 77–80 to 69–74.
The final code, without the four that were taken back, was not timed by itself. Neither was a real server, nor a cache that holds everything.

## What failed

The commit "Take back four changes to proving that gained nothing" removes the first four.

| Idea | Result |
|---|---|
| Making and encoding summaries with one column in each lane of a vector | That part fell from 10.4% of the profile to 7.5%, and the whole did not change. Nor did blocks. |
| Finding the ends of a summary's varints with no jump | Nothing. The time was the first load of the seal. |
| Making the heap of a page's best rows only once it is full | Nothing. |
| Decoding only the pages of a packed base that its patch touches | Nothing beyond 0 to 3% of `row`. It deserves another try on a store where most bases have patches. |
| Reading and writing varints with no jump | Within the noise. |
| A cache that knows every part's frequency and size, simulated on a trace | 0.71 to 0.73 misses of bases for each query, against 0.75. |
| Not caching the segments of `mine` and `row`; 96% of the cache for busy parts; a quarter for memos; 20 bare visits | Each within 1% of the mix. |
| Prefetching the interior's grandchildren, zstd's output, or a page's rows when its parent is opened | 1% or less. |

## Wrong guesses

- That bare pages would save 17%. They save 7%, since the hidden subtrees still hold most of a page's nodes.
- That fewer instructions in the code for summaries would show in the whole. Three such changes only moved the time, which suggests that the prover waits for memory there.

## What stands in the way

`mine` and `row` read a new segment nearly every time, whatever the cache, and are about a third of proving. Each must read 15 KB, decompress all its text and seal the branches above its pages. Less needs another stored form.
`free` and `page` follow the cache's size: before these changes, twice the cache saved 21% of the mix's reads, and four times 37%. Lending it the connections' idle memory was not built, because under a cap that memory holds the system's cache of the file.
