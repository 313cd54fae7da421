---
area: proofs
summary: Usual scans are judged, ranked and copied without decoding whole summaries or rows, which saves a fifth to a third of proving
---

# Proving from encoded bytes

**The aim was half of the first release's CPU for a query with memory capped. Proving now takes a fifth less with a small cache, and a third less when all is cached. A capped server saves about a tenth, so the aim was missed.**

## The problem

In a profile of a capped validator with 5.5M rows and 2,500 queries a second, proving took 30% of the CPU, the allocator 6% and the kernel 30% (*measured*, one profile).
So even a prover that cost nothing would barely take a query from 270 µs to 183.

Within proving, a quarter went to summaries. Each node's twenty varints were decoded into a general structure, every conjunct was tested again at every node, and a sealed summary was encoded afresh.

## What was chosen

1. **A summary of integers is not decoded.** A vector comparison finds where its varints end. A scan whose condition is only ranges reads just the bounds that no node above has settled.
   A seal is written by copying its bytes, and only its least values are recoded. Every other scan is judged by the general rule, as before.
2. **Rows are ranked from their bytes in the same way,** and are copied to the reply in pieces of a fixed length, with the kinds of their branches in one word.
3. **A base's opened pages belong to its entry in the cache,** which halves the look-ups. Its nodes are built in one pass from left to right.
4. **A proof allocates less.** A place in an order of one or two integers is one number, and a walk holds its first parts inline.
5. **A base's table of rows is prefetched** with its nodes.
6. **85% of the cache is for parts that were asked for twice,** in place of 60%. The old share dated from when every write gave a part a new key.
7. **Even two nodes are hashed side by side.**
8. **A read budget counts 96 copied rows as a page,** in place of 24, so fewer answers of several hundred rows start again on a costly thread.

The stored format, the checksums and the checks against seals are the same. A very large answer may be cut into pages at slightly other rows.

## Measured

A throwaway program opened 8M rows with random ids and three indexes, and proved the workload's queries. It read 1 MB of other memory before each. The file was in the system's cache.
The machine was overloaded, so the versions ran *at the same time on one core*, without LTO. The figures are the proving thread's CPU time in µs, for three runs with one seed.
An eighth of the replies were hashed, and were the same in every version.

| Setting | `ffd7f27f` | After | Saved |
|---|--:|--:|--:|
| *Small:* a cache of 30 MB, with 0.8 images read for each query | 114, 129, 103 | 92, 105, 84 | 18 to 19% |
| *Writes:* a cache that is still filling, and 1,200 writes after every 1,000 queries | 104, 74, 99 | 85, 62, 88 | 11 to 19% |
| *Warm:* everything is cached | 61, 60, 51 | 42, 42, 39 | 23 to 31% |
| *Long:* the same for `free` without a limit, whose replies take 31 KB, like Q2's | 78, 60, 71 | 46, 39, 45 | 35 to 41% |

Each change was compared with the build before it, in one or two runs.

| Change | Small | Writes | Warm | Long |
|---|--:|--:|--:|--:|
| 1 | 8% | 11% | | 18% |
| 2 | 5% | 4% | 10% | 14% |
| 3 | 1 to 3%, with 8% more reads | 1 to 2% | 2% | 4 to 6% |
| 4 | 6% | 4% | 3% | 3% |
| 5 | 2% | 2% | 3% | 5% |
| 6, tried at 90% | 4%, with 7% fewer reads | | | |
| 7 | 1 to 3% | 1% | | |

Change 8 acts only in a server, and was not measured by itself. Change 3 costs reads, because a busy base now keeps its idle pages too, and change 6 wins them back.

### In a server

`scripts/measure-server capped --seconds 7` ran release builds in turn on an otherwise idle AMD EPYC of 32 cores, over 45M rows with one seed. No query failed or was wrong (*measured*).

| Build | µs of the server's CPU for a query | Median | Query p99, ms |
|---|---|--:|---|
| `13c4edff` | 278, 237, 278, 277 | 278 | 31 to 32 |
| `6f2008d5` | 224, 234, 261, 251 | 243 | 30 to 31 |

A pair of warm-up runs took 247 and 236. The new build won all five pairs, by 1 to 19% and by 8% on average. The ranges overlap, so the size of the gain is uncertain.
Neither `troth compare` nor the benchmark on one machine was run for these changes alone.

## The roofline

Copying a usual reply of 10 KB takes about 1 µs. A warm query also follows some 40 pointers to memory that is in no cache, one after another, which takes 6 to 8 µs (*estimated*). Warm proving is five times that.
With this format a miss must read, check and decompress 20 KB, which takes about 20 µs, and hash about 100 nodes. It costs about 65 µs.

With the small cache, a third of the time now goes to the seals of bases and pages, 29% to reading, decompressing and indexing images, and 35% to the walk.

## What failed

| Idea | Result |
|---|---|
| Prefetching the grandchildren of a branch of the crown, or only those on its right | Within 3% either way |
| Prefetching less of a node or of a part, or none of a page's rows | From nothing to 4% slower |
| Reading subtrees of up to 24 or 40 rows whole in the search, in place of 16 | Up to 4% faster warm, and 1% slower with the small cache |
| Skipping a summary's absent fields without a jump | Slower. Each position then waits for a load, whereas the jumps are nearly always predicted |

The first version of change 2 forgot the end of a piece, and counted later rows towards the limit. The verifier refused those pages in the tests against SQLite.

## Wrong guesses

- That looking a page up in the cache was a large part of a warm query. Removing those look-ups gained 2%.
- That an allocation is cheap. Nine tenths of the allocator's time was its first load from the block that it handed out, which was in no cache.

## Not built

- **Hashing only the subtrees that a proof leaves sealed.** It would halve the cost of opening a page. But the page could then be neither checked against its seal nor cached.
- **Indexing only the pages that are needed.** The pages' seals lie all through an image, so all of it must be decompressed and stepped over anyway. That leaves about 5 µs of a miss (*estimated*).
- **Going on where a query stopped for the disk.** The second try walks only cached parts up to that point, which takes 10 to 20 µs for about a third of the queries (*estimated*).
- **Writing a reply straight into its own buffer.** It is written in memory that the thread keeps, and is copied once.
