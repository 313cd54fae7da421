---
area: proofs
summary: Cached nodes lie in one buffer in the order of a proof, pages share their base's rows, and a part is hashed as one batch
---

# Flat nodes in the cache

## The problem

A profile of a server with its memory capped gave a query 110 µs for proving and 160 µs for cache misses, of which 111 went
to parsing and hashing. The aim was a third of the sum. **That aim was missed: this change saves a sixth.**

Each cached part was four vectors. A page held a second copy of its rows, which its base already had, and every node was
hashed by itself.

## What was chosen

1. **A part's nodes lie in one buffer, in pre-order,** each with its seal. The buffer has exactly their size.
2. **A page holds no rows.** They are read from the base. A page holds no positions either, so it stays valid when its base changes elsewhere.
3. **A part is hashed as one batch,** up to sixteen nodes at a time, and summaries of integers stay decoded from child to parent.
4. **The nodes and rows of a part, and both children of a branch of the crown, are prefetched** when they are opened.
5. **A small subtree whose rows are all shown is copied without its seals,** so its page is not hashed.

The file's format is the same. So are the checks: an image must match its checksum, and each part must hash up to its seal.
A proof counts the memory that it has opened, and parts are now smaller, so a very large answer may be cut into pages at other rows.

## Measured

A throwaway program opened 8M rows with random ids, and in turn executed a block of 1,200 writes and proved 1,000 queries of
the workload's mix. It read 512 KB of other memory before each query. The file was in the system's cache. The figures are the
proving thread's CPU time in µs, cache misses included, over the last 6,000 of 9,000 queries.

The machine had a load of about 90 on 32 cores, and the same binary differed by 10% from one run to the next. So the two
versions ran *at the same time on one core*, which made their ratio repeat within 2%. Each cell has three runs.

| | Cache of 30 MB: before | after | Cache that never fills: before | after |
|---|--:|--:|--:|--:|
| page | 177, 168, 191 | 148, 140, 152 | 139, 132, 124 | 120, 110, 108 |
| mine | 241, 221, 247 | 214, 204, 225 | 232, 215, 203 | 208, 194, 189 |
| free | 507, 480, 542 | 412, 393, 428 | 362, 343, 328 | 311, 292, 279 |
| total | 27, 26, 30 | 27, 24, 28 | 27, 25, 23 | 27, 25, 23 |
| row | 166, 158, 176 | 157, 145, 162 | 166, 161, 152 | 151, 139, 137 |
| whole | 469, 462, 500 | 418, 379, 512 | 387, 376, 370 | 405, 388, 379 |
| **the mix** | **243, 229, 258** | **205, 195, 214** | **196, 185, 175** | **172, 160, 155** |
| Images read for each query | 0.68 | 0.62 | 0.40 | 0.40 |

The larger cache was still filling, so its columns are not those of a warm server. The replies to 18,000 queries hashed the same
before and after, and those to 9,000 were verified.

| Change | Gain by itself, with the small cache |
|---|---|
| 1 and 2, with the batched hashes of 3 | 8 and 11%, in runs one after the other |
| The decoded summaries of 3 | about 4%, as the remainder |
| 4 | 1 and 2% |
| 5 | 2%, and 4% of `page`, in one pair |

## Tried and dropped

| Idea | Result |
|---|---|
| Prefetching by reading a byte of each line | 0 and 4%, within the noise. A real prefetch instruction replaced it |
| The faster decoder of `lz4_flex` | 3%. The store moved to liblz4 meanwhile |
| Remembering four times as many evicted keys | Nothing |
| That, and 85% of the cache for parts that were asked for twice, in place of 60% | 3% less CPU and 8% fewer reads. It was tried only on one month of rows, so the share stays. It deserves a run on more months |

## Wrong guesses

- That proving mostly waits for memory. Prefetching gains 2%, and the hottest instructions in decoding a summary are the
  tests of a varint's bytes. No instruction of the pruning loop has more than about 2% of its time.
- That a miss is mostly the hashing of a base. A base has only about twenty branches above its stored seals. A page or a tail
  has more nodes than that, and a query opens several.
- That sixteen lanes would make hashing negligible. The upper levels of a page have one to three nodes each, and now take more
  than half of the time that is spent on hashes.

## What is left

The profile is flat. Roughly, judging and writing nodes and rows take 17%, decoding and recoding their summaries 13%, hashes 12%,
making summaries and laying out nodes 18%, copying 6%, LZ4 6%, and parsing and indexing rows 5%. None of these was built:

- Opening all the pages that a proof needs in one batch, which would fill the lanes. The prover would have to walk breadth first.
- Judging and copying a summary of integers straight from its bytes.
- An image whose pages are compressed one by one. It would save at most the LZ4, parsing and copying, for a new format.
- Resuming a query that must wait for the disk. It already reads in place whatever the system has cached, and when it starts
  again, it finds the parts that it had opened in the cache.
