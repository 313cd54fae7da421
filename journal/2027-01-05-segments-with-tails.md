---
area: storage
summary: The top of each trie stays in memory, and leaves buffer their newest rows; one file with its own journal; old and new at 45M rows
replaces: pages.md, store.md, compaction.md
---

# Store tries as segments with tails

**The problem.** Writes left the main job no slack. With 3 of 12 servers killed, 50,000 queries a second were served beside 200 rows a
second, and the cluster collapsed beside 5,000. On every server a row cost 170 to 340 µs of CPU, and about 10 KB each of device reads and
writes, because it read and rewrote one page in each index, and the LSM tree then compacted those pages. Tuning had run out.

**The decision.** The top of each trie stays in memory, and each leaf of under 512 rows buffers its newest rows in a tail.
Segments live in one file with a journal of our own. [docs/storage.md](../docs/storage.md) describes the design. A row now takes **38 to 42% of
the CPU, a seventh of the writes and a quarter of the reads**, and one database writes 2.5 to 3 times as many rows a second. The verifier did not change.

All figures are *measured* unless marked.

## The options

A prototype had compared the designs, with the real executor, prover and verifier. These figures are its own (*second-hand*), at 100M rows:

| Design | `page` at p99, of its limit | `total` | Verdict |
|---|--:|--:|---|
| The old trie | 97% | 76% | about 5,000 rows a second with memory capped |
| **Segments with tails** | 98% | 76% | about 15,000 |
| Segments of 128 rows, without tails | 97% | 76% | about 10,000, but 1.4 reads for each row |
| A young trie and three older runs, as in an LSM tree | 134% | 170% | each further trie adds a Merkle path to every proof |
| A young trie and an old one | 110% | 108% | the same |
| A buffer of 128 rows at every fourth level | 110% | 125% | the same |
| A frozen trie for each month | 150% | 439% | the same |

It had also put the segments in RocksDB, fjall and redb. They saved about 100 lines, and wrote 2.8 KB or more for each row, against a target of 2.5.
The consensus library's journal does not fit either (*read*). It is asynchronous and belongs to that library's runtime, which the database does
not depend on. It could hold only the records, and the images would still need a file with a free list and an order of syncs across the two.

## Where we left the prototype

| Question | The prototype | What was built | Why |
|---|---|---|---|
| How does a save commit? | Appends a checksummed batch to one of many journal files | One file; a superblock in two copies points to a chain of frames | A torn end and damage in the middle look alike in a plain log. With a superblock there is no torn end. One file also needs no syncs of a folder, and the simulated disk is three methods |
| Which record replaces which? | Any whose key prefix overlaps | Records are numbered, and a save removes them by number | The prototype had revived a deleted row through the rule on prefixes. The removed segments are now found by comparing two versions of the crown, which cannot miss one |
| How is the journal shortened? | A cursor goes round the key space | The oldest records are copied forward | "No live record is older than this" is easy to check. The oldest records are also the least active segments, so the same queue serves the memory budget |
| When does a tail leave memory? | After 6,400 idle blocks | When memory is over its budget, or for free if the image has the same tail | Parking a changed tail rewrites 14 KB, and carrying it in the journal costs about 1 KB a lap |
| What does a patch hold? | Rows and keys, with the tail's rows repeated | Positions, added rows, and the seals of the changed pages | Without those seals every delete and every cold read hashed each patched page again, which no charge could foresee |
| What does the cache hold? | Whole images, at an estimated weight | Tops, bases and pages, each under its own hash and exact size | A page survives its segment's folds, and the budget is kept for wide tables too |
| Are scans within a block hashed lazily? | No | No | The old code kept a second, unhashed kind of node for this. Hashing at once needs no such code, and is charged for |

**A wrong turn.** The first rule kept all the rows of one version together, in the base or in the tail, so that ties needed no order. But then one
delete could move 31 rows at once and hash the whole base again, and the forecast of work could not know without reading the tail. Ties now go by key,
so a delete moves at most its own weight.

**A wrong guess.** We expected the old count of paths in execution to carry over. It needed each node's height, and took 240 lines. The draft
now forecasts each change as it is made, which is exact for shared branches, and also tells the disk what to read while the statements still run.

## Old and new

Each column is one virtual machine of 4 cores that ran the new store and then the old, on the same schema, rows and seed. There were 45M rows with real versions,
memory was capped at 2,925 MB, and 4,167 verified queries a second ran beside the writes. The old store is `a1a0b63` with only the benchmark changed,
and the new is `965d8bb`. The machines differ by up to twofold.

```sh
troth measure --rows 45000000 --ids sequential --schema schema.sql --schema solvency.sql --load-into DIR
scripts/capped 2925 DIR taskset -c 0-3 troth measure --from DIR --lap 30 --warm-up 2 --paced 3 --flat-out 2 --saves 5 --questions 3000
```

| Old → new | Sequential ids, three machines | Random ids, three machines | Target |
|---|---|---|---|
| Most rows a second | 5,855 → **17,586**; 14,145 → **35,873**; 14,019 → **35,167** | 2,083 → **13,833**; 6,750 → **22,668**; 2,167 → **8,583** | 10,000; 7,000 |
| CPU for a row at 5,000 a second, µs | 254 → 106; 168 → 64; 175 → 67 | 685 → 137; 368 → 95; 692 → 179 | |
| The new as a share of the old | **42%**, 38%, 38% | 20%, 26%, 26% | 40% |
| The same, flat out | 28%, 33%, 32% | 18%, 24%, 23% | |
| Device writes, KB a row | 10.3 to 11.9 → 1.7 | 15 to 33 → **2.6** | 2.5 |
| Device reads, KB a row | 9.0 to 9.4 → 2.1 | 25 to 44 → **4.1** | 3 |
| A block of 1,250 at p99, ms | 279 → 95; 56 → 32; 57 → 35 | 977 → 104; 221 → 54; 1,094 → **240** | 150 |
| 5,000 rows executed and stored, ms | 432 → 188; 295 → 116; 270 → 120 | 1,116 → 264; 649 → 189; 1,130 → 364 | |
| A query's wait at p99, ms | 7.8 → 4.3; 2.3 → 2.3; 2.3 → 2.4 | 73 → 4.2; 7.0 → 3.0; 280 → 7.7 | |
| A query's CPU, µs | 133 → 142; 87 → 80; 89 → 84 | 240 → 139; 109 → 93; 248 → 185 | |
| Resident memory at the end, MB | 1,186 to 1,247 → 1,667 to 1,763 | 1,190 to 1,207 → 1,927 to 2,051 | |
| Disk after the load, bytes a row | 146 → 152 | 171 → 178 | 250 |

With random ids the old store did not keep up with 5,000 rows a second on the first and third machines, so its figures there are at 1,833 and 1,653.
Random ids make the primary key a third scattered index, which is why they miss the targets for reads and writes.

**Half updates** are the weak case. Each update reads a base in every index, so a row takes 317 to 448 µs, reads 24 to 27 KB and writes 5 to 6 KB.
Flat out, the same three machines wrote 5,790, 3,690 and 3,480 rows a second, where the old store wrote 1,292, 1,604 and 2,250 at 830 to 1,043 µs.
Those runs of the new store ended early, because 5,000 such writes need more work units than one block may do, and the benchmark took that for an error.
Their figures are from the laps before that.

### Reply sizes

Bytes at p99 at 45M rows, on the first machine of each kind, and the worst share of the limit on any of the three. The share of the original limit is in brackets.

| | `page` | `mine` | `free` | `total` | `row` | `whole` |
|---|---|---|---|---|---|---|
| Old, sequential | 10,977; 100% (103%) | 9,110; 90% | 47,251; 91% (99%) | 2,441; 82% | 2,390; 80% | 95% (97%) |
| New, sequential | 11,067; **102%** (104%) | 9,175; 91% | 53,084; 95% (111%) | 2,501; 84% | 2,390; 80% | 97% (103%) |
| Old, random | 11,887; 98% (110%) | 9,929; 89% (98%) | 55,607; 101% (120%) | 2,591; 65% (86%) | 2,777; 70% (93%) | 103% (105%) |
| New, random | 12,026; 99% (111%) | 10,027; 90% (99%) | 62,587; **113%** (134%) | 2,679; 68% (90%) | 3,039; 76% (101%) | **103%** (112%) |

Tails add 1 to 2% to a `page` and 12% to the largest replies of `free`, because a tail's rows are spread over its whole segment.

## Correctness

- **Root for root.** With tails switched off, the new tries gave the old code's root after each of 45,000 random blocks, with saves and restarts between them.
  That check needed the old code, so it is not kept. The tests now hold the tries to a direct transcription of the rule.
- **Ten planted bugs** were each caught by the trie's tests: a missing sync before the superblock and between its copies, a recovered superblock that is not synced again,
  blocks reused before the commit, a failed save tried again, an unchecked checksum, a log cut one record too short, a missing removal, an append to a parked tail, and a look-up that ignores a patch.
