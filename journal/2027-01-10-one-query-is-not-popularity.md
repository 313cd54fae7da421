---
area: storage
summary: Three caches took one query's repeated look-ups for popularity; with that and two smaller changes a capped query takes 294 µs and not 323, and the aim of 170 is still missed
---
# One query is not popularity

## The problem

[At the peak](2027-01-10-where-the-time-goes.md) a server's cache held 155 MB and missed twice for each query. A query with memory capped took over 300 µs, where the aim is 170.

## Where the memory goes

These are the shares of 2,925 MB on 4 cores among twelve validators (*computed*).

| Part | MB |
|---|--:|
| The reserve, less its loan. The system's cache of the file uses it while it is idle | 586 |
| Interiors and tails, with the loan. They held 874 at the peak | 960 |
| The allocator's waste, and dirty pages | 345 |
| Changes that are not saved yet | 207 |
| The program, open segments and the block log's index | 272 |
| Connections | 278 |
| Large messages, the mempool and blocks for mirrors | 122 |
| **The cache** | **155** |

Only the connections' share is both large and mostly idle, and twice the peak with three servers dead needs it all. Lending it would take a second loan, which a crowd could recall. It was not built.
In the scratch program below, twice the cache saved 0.1 reads a query. Using the cache better saved as much.

## What was wrong

The cache of segments protects whatever is asked for twice. But a reader that opens a segment's top also caches its base, and then looks that up. A query that pauses for the disk starts again, and looks up all that it had.
So every donor's rows counted as popular, and pushed out the busy funds'. Now [a segment that has only just come](../crates/trie/src/newcomers.rs) earns nothing by a look-up.

Memos and shared proofs had the same fault. Each keeps a proof from the second time that it sees the query, and the second try after a pause counted. Now only a finished proof does.

Two smaller changes came from the profile:

- **The search reads up to 24 rows at once, and not 16.** A page has at most 24, and descending into it meant hashing it, even if the proof then left it sealed. A decoded page is also copied once and not row by row.
- **A total is first tried in the index that was plainly made for it.** Pricing all nine indexes, only to learn that no view was needed, took 1.6% of the serving threads' time.

## What it gained

Release builds of 80820cc6 and of these changes ran in turn, three times, on a quiet AMD EPYC of 32 cores. The second had switches, which were not kept.
Each round ran one capped server on 16 cores with its load, and four databases on 4 cores each beside it. No request to the server failed, and no answer was wrong.

| µs for a query, in the three rounds | Before | After | At the median |
|---|---|---|--:|
| `scripts/measure-server capped --seconds 11` | 329, 307, 323 | **293, 301, 294** | −9% |
| Its p99, in ms | 39, 34, 42 | 31, 31, 32 | |
| Proving alone, in `troth measure --cache 66` on 20M rows with 5,000 rows a second | 180, 171, 155 | **158, 156, 148** | −9% |
| The same without the rule for new segments | 184, 169, 164 | 171, 164, 157 | |
| Without the search's 24 rows | 184, 167, 166 | 159, 160, 150 | |
| Without the plain index first | 186, 170, 168 | 159, 152, 150 | |

The column "Before" has no switches, so its last four rows show the noise. **Only the rule for new segments clearly gains by itself, by 4 to 8%.** The search's 1 to 2% is within the noise, and the plain index shows nothing.
Memos and shared proofs were not measured by themselves, since `troth measure` never pauses. A row took 156 to 196 µs before, and 163 to 193 after.

A scratch program proved the benchmark's queries on one thread over 6M rows, and counted the images that it read. The hash of all its replies was the same with and without the first two changes.

| Reads for a query | With a cache of 21 MB | 40 MB | 84 MB |
|---|--:|--:|--:|
| Before | 0.76 | 0.62 | 0.49 |
| With the rule for new segments | 0.64 | 0.52 | 0.42 |

`mine` and `row` account for 0.29 of those with any cache.

## Where the time goes now

These are the median shares of three profiles of the capped server's cores, sorted by the functions' names, times the µs above. The kernel's part includes delivering packets over loopback.

| Part | µs before | After |
|---|--:|--:|
| The kernel: sockets, the disk and waking threads | 79 | 76 |
| Planning, searching, and writing the proof | 53 | 46 |
| HTTP, admission, the runtime and all else | 48 | 46 |
| TLS, most of it in handshakes | 32 | 32 |
| The allocator | 26 | 21 |
| The C library, mostly copying and clearing | 21 | 18 |
| Summaries and nodes of pages | 21 | 17 |
| Hashing and decoding in vectors | 17 | 15 |
| zstd, and the rest of decoding | 15 | 14 |
| Caches, images and checksums | 10 | 8 |
| Time readings and consensus | 2 | 2 |

**The aim is missed by 124 µs.** The kernel, HTTP and TLS alone take 154. In a profile with call stacks, handshakes took 8% of the serving threads, reading images 5%, sending 4.5%, and decoding requests 1.4%.
No other step of serving that could be removed took over about 1%, so the transport was left as it is.

## What failed

- **The first trial of the rule showed nothing.** Its rows were those of `troth bench --found`, and its profile showed no tails, so no base was looked up twice. `scripts/measure-server capped` has such rows, and so shows only the part of the fault that pauses cause.
- **Keeping a page's nodes only from its fifth opening** leaves room for more segments. It saved 5% of the reads, and no CPU that could be told from noise. The commit "Keep a page's nodes only from its fifth opening" has it.
- **Other shares** changed the reads by 2% or less: 93% for proven parts in place of 85, and a fifth of the cache for memos in place of an eighth.
- **Leaving the live indexes unpacked** was not tried. zstd and decoding are under a tenth of a query, and LZ4 would double the bytes that a miss reads, and the disk that they take.
