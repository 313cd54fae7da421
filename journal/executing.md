# Executing a block

**A block takes about 28% less CPU than it did; the aim was a third.** Roots, counted work and stored bytes are unchanged.
Every server executes every transaction, so this is the largest cost of the [peak](peak.md) that is our own.

## How it was measured

A scratch program, not kept, ran `troth measure`'s ledger at 8M rows through one `Database` with 4 hashing threads and a cache
of 512 MiB. It read ahead, executed, finalised and saved in turn, and took the whole process's CPU time for each, without the store's commit.
Of 120,000 transactions the later half were counted. `troth measure --soak` does the same work, but does not part the costs.

**The machine was overloaded** (a load of 30 to 110 on 32 cores), and one program varied by half from one minute to the next. So rivals
ran at the same moment, and only figures in one row compare. Wall times mean little, and **the target of 150 ms was not tested.**

| µs of CPU a transaction, each run | Before (`ac8dd34`) | After |
|---|--:|--:|
| Blocks of 1,250: executing, finalising, and gathering a save | 127, 120, 125 | 87, 93, 89 |
| Admitting and reading ahead for them | 49, 49, 48 | 37, 39, 38 |
| Such a block's wall time, p50 ms | 63, 65, 63 | 50, 59, 49 |
| Blocks of 5,000, read ahead | 80, 77 | 62, 63 |
| Blocks of 5,000, not read ahead | 113, 97, 93 | 90, 85, 75 |
| Such a block's wall time, p50 ms | 208, 391, 139 | 217, 308, 121 |

Proving, which reads the same pages, was timed four times for each class. It was between 4% slower and 41% quicker.

## Where the time goes

In a block of 1,250 a transaction hashes 29 branches and rewrites 5.3 pages, of 19 KB in all. Nearly all are in the two secondary
indexes: receipts and the primary key grow at one edge, and take 3.4 branches and 0.2 pages together. Hashes and summaries are a
sixth of the CPU. Most of the rest waits for memory: to find a page in the cache, read it, write its successor to cold memory, and free it.

## What was kept

| Change | Less CPU, about |
|---|--:|
| **A page is packed as soon as it is merged,** while it and its new nodes are in the processor's cache, and in buffers that are reused. Before, the whole trie was merged and then walked again | 12% |
| **A page is one allocation,** not three. Each node ends in a footer of 16 bytes with only lengths in it, so a subtree is copied without mending any offset | 10% |
| **A `Finder` keeps the pages of its last look-up,** since receipts, signers and new keys mostly go the same way. Summaries of plain integers are merged without `Cell`s, which took a quarter off merging them | 6% for both, near the noise |
| One unit of code generation for `model`, `trie` and `database` | 3% |

## What was not

| Tried | Result |
|---|---|
| Varints read and written eight bytes at a time, without branches | no gain |
| A layer's pages in shared chunks of 64 KB | within the noise |
| Sharing a merge between threads from 32 changes, not 8 | within the noise |
| Prefetching upper pages while reading ahead | no gain |
| The allocator never giving memory back | no gain |
| Leaves of 1 KB | reading ahead fell from 42 to 33 µs and the block rose from 78 to 81, for 7% more disk |
| Not reading ahead, with a cache of 384 MiB and the system's cache of files warm | 105 µs in all against 119, but the block itself takes a third more, and a slow disk would stall it |
| Fat LTO and one unit for every crate | 5% beyond what was kept, for a build several times as long. Set `CARGO_PROFILE_RELEASE_LTO=fat CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1` to have it |

Encoding a page only when it is saved was not built. It would spare under half of the encoding, and layers would hold twice the memory (*computed*).

**A wrong guess:** that the receipts mattered. They are as large as the rows, but their pages are shared by the whole block.

**What is left** is mostly a fixed cost for each page: a look-up, an insertion and a removal in the cache, each several misses deep.
Larger blocks share more upper pages, and a table with one index fewer would cost about 40% less (*computed* from the counts above).
