---
area: sql
summary: Where a block's CPU goes; pages packed as they are merged, each in one allocation; what runs on one thread, and what caps the rows a second
---

# Executing a block

This was measured before [ordering first](2027-01-05-order-first.md) and [the store of segments](2027-01-05-segments-with-tails.md). Previews, and reading ahead after gossip, are deleted.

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

## The second round: what runs on one thread

Two figures were missed: 169 to 183 ms for 5,000 rows, against 150, and 23,319 rows a second on servers of 8 cores, against 25,000.
**The first is now about met: 143 to 155 ms, where the version before took 180 to 185 in turn with it. The second was not run again.**
The machine's load was 30 to 80 throughout, so the figures of one table compare, and little else does. Our processes ran at nice -10.
Both versions reached the same 21 state roots.

### The profile

One server, alone in its network, had 8 cores and 4M rows. Four cores of load could offer it 20,000 rows a second, so **it was not profiled at its limit.**
It took every write over HTTP itself, which was over half of its CPU. One of twelve takes a twelfth, and checks gossip for the rest.

| Before anything was moved | The server, µs a row | `troth measure`, ms a block | Threads |
|---|--:|--:|---|
| Counting what may be read ahead | 0.5 | 1 | **one** |
| Admitting, and adding up funds | 1.7 | 6 | all |
| Statements | 5.0 | 17 | **one** |
| Merging, hashing and packing | 13.9 | 82 to 91 | all |
| Gathering the layer | 0.8 | 3 | **one** |
| Finalising: freeing the replaced pages | 3.3 | 14 to 15 | **one** |
| Saving | 7.1 | 40 to 49 | one, which a server runs beside the next blocks |

These are wall times, from a build that already sorted changes late. Within the statements nothing stands out: receipts, the foreign key and
first touches of each transaction's bytes take about a sixth each. With two servers, gossip's signatures were about 30% of the hashing threads' CPU.

**No plain limit caps the rate at 23,319.** A one-row insert is 200 bytes and 216 units of work, so a block holds 9,270 by `BLOCK_MAX` and 10,400 by
`block_bytes`. A member may take 30% of that work, and send 20,000 rows a second. A save takes a third of the time that its blocks do.

**The likely cause** (*computed*, not traced): the next leader starts only when it has the votes, so a round is a block's execution and a round trip
of 80 ms. A leader proposes at most 300 ms of execution. So 25,000 rows a second need 31 µs a row or less, and 23,319 is what 34 gives. Finalising came on
top whenever it outlasted the 40 ms that a voter has to spare. At 3.3 µs a row it about filled them on this machine.

### The designs

| Design | Result | |
|---|---|---|
| **Free replaced pages and saved layers in the pool,** while the next block's statements run | a block fell from 122-130 to 105-118 ms. `troth measure` times only the hand-over, and a fair share of that work would add 4 ms | kept |
| **Read the other indexes' pages while the statements run** | a further 5 to 9 ms (97, 96, 113) | kept for blocks that had no preview, as in a replay or on a mirror |
| The same for every block | in a server whose pages were cached, statements slowed from 5.0 to 6.8 µs a row, and the rest was no quicker | no |
| **Sort a trie's changes at the block's end,** side by side, and not as each is made | about 1.5 µs a row off the one thread by the profile; within the noise of a block's time | kept |
| No reading ahead after gossip | saves 18 to 23 µs of CPU a row. A row took 44, 81 and 53 µs without, and 68, 73 and 84 with, which is noise. Nearly all pages were cached, and where they are not the block pays | no |
| Larger blocks: one every 600 ms | 19.4 µs a row at 8,000 rows, against about 22 at 4,500. Every write would wait longer | no |
| `block_bytes` of 3 MiB | no change, as the load could not fill even 2. `BLOCK_MAX` binds first | no |

With what was kept, the executor's thread takes 8 to 11 µs of CPU a row, not 16. The process's CPU is no less.

| `troth measure` at 8M rows on 4 cores, in turn: executed + saved, ms | |
|---|---|
| Before (`94d2650`), under a load of 60 | 143 + 42, 140 + 40, 143 + 41 |
| After | **105 + 38, 103 + 41, 111 + 44** |
| Before, under a load of 60 to 80 | 233 + 59, 151 + 50, 160 + 49, 164 + 46 |
| After | 231 + 62, 103 + 47, 134 + 52, 114 + 42 |

**Not built:**
- **Hashing while the statements run** must guess that none fails, or hash the upper pages twice.
- **A save written by several threads** would shorten only the benchmark, since a server does not wait for it.
