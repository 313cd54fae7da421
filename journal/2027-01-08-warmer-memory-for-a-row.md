---
area: sql
summary: Prefetching, fewer allocations and one thread for a quick block; a row takes a validator 15% less CPU, and not half
---

# Warmer memory for a row

**The aims were half of the first release's CPU for a row, half of an update's CPU and reads, and fewer device writes. All were missed.**
A row costs a whole validator 15% less CPU than in 0.2.0, and an update costs a database 20% less. Roots, charges, the file's format, and the bytes that are read and written are unchanged.

## Where the time goes

A row changes 6.75 tries on average, two of them for its receipt. It hashes about 190 nodes, which takes about 5 µs, and its signature takes at least 8. The roofline of 26 µs was computed for three indexes and no vectors.
These are shares of one database's profile before the changes (*measured* once, on a crowded machine).

| Part | Share |
|---|--:|
| Statements, and reading ahead for them | 28% |
| Reading bases and making them again, for folds and the 2% of writes that are updates | 20% |
| The crown's branches, and freeing the old nodes | 14% |
| Tails | 14% |
| Saving, of which two fifths are compression | 12% |
| The rest | 12% |

Across those parts, the allocator and its page faults took 11%, and summaries about as much. No function took over 6%.

## What each change gained

A scratch program, not kept, drove one `Database` with Openhand's nine indexes, 3M rows with random ids, and its file in memory. It had written 300,000 more rows to bring the tails in.
Each run began from a copy of that file, and timed 48 blocks of 1,250 writes with a save after every twelfth. For updates it timed 24 blocks of 300. The builds had no LTO, and all reached the same roots.

The machine was a crowded AMD EPYC with AVX-512. So the builds of each line ran side by side on four reserved cores, and only figures within a line compare. They are µs of CPU for a row (*measured*).

| Change | Before | After |
|---|--:|--:|
| A trie's replaced nodes are freed just before its next merge, on the same thread | 92, 94, 96 | 93, 93, 95 |
| Filters, tails and a save's nodes are prefetched in groups | 97, 99, 100 | **89, 93, 95** |
| A run is sealed in one pass, and each thread keeps its lists of rows | 89, 93, 95 | 87, 92, 91 |
| Statements allocate less, and a block finds each parent row once (one run, on shared cores) | 84 | 79 |
| Changed bases are hashed together with their batch | 83, 84, 83 | 80, 86, 85 |
| **All of these, on two threads** | 90, 97, 98 | **79, 88, 84** |
| One thread in place of two | 87, 88, 91, 82 | **86, 82, 82, 76** |
| An update, with the first four, and its row found in the image without expanding the base | 524, 522, 501 | **438, 438, 448** |
| An update, when changed bases are hashed together too | 438, 438, 448 | **408, 415, 407** |

The first change gained nothing here, although one run on shared cores had suggested a tenth. This program already freed old nodes in the pool that executes.
A server freed them on whichever thread let go of a state last, usually the certifier's. The change was kept so that a server's single thread also frees its own nodes, as it did in the measurement.

## One thread

[An earlier measurement](2027-01-08-two-threads-for-a-usual-block.md) kept two threads, to leave room for the disk. A server now uses one while its last block shows that one would take at most 120 ms, and two otherwise.

**The price is latency.** A block of 1,250 rows took 86 ms on one thread and 55 on two, and a write waits for that. A thread that changes bases also keeps up to 160 KB more.

## A whole validator

Four validators took 5,000 rows a second from `troth bench --ids random --rows 4000000 --queries-per-s 0`, on an idle AMD EPYC virtual machine with 32 cores. Their CPU time was read for 8 s, after 3 s of warming up.
The builds had no LTO, differed only by the changes above, and ran in turn (*measured*).

| | 0.2.0 | With these changes |
|---|--:|--:|
| µs of a validator for a row | 139, 139, 154 | **117, 117, 134** |
| Of those, on the threads that execute | 72, 72, 78 | 57, 57, 67 |
| A write's p99, in ms, at two moments of each run | 371 to 403 | 391 to 424 |

The first release was not run beside them. 0.2.0 took 70% of its CPU, so this is about 60% (*computed*).

In three more runs, one validator was held to two threads. It took 136, 125 and 144 µs, where the other three averaged 128, 120 and 135. Two of those had the longer waits that are listed below.

With `scripts/catch-up --rows 2000000 --away 60`, a validator was ready after **15.3, 16.0** and 13.1 s, against a target of 15. That is no better than [before](2027-01-08-catching-up-on-four-cores.md#all-together).

## What failed

- **Storing every other fold as a patch** needs only a higher `ADDED_WEIGHT_MAX`, of 44. In one run it saved 6% of the CPU, and cut the bytes written from 3.7 to 2.1 KB a row. Some of that was only put off.
  But the patches would take 12 to 17 more bytes of memory a row (*computed*), which a capped server would take from its tails. It was not committed.
- **A longer delay before the allocator gives memory back** cut a validator's page faults from about 20 to 2 for each 1,000 rows. In those three runs it took 125, 119 and 134 µs, against 135, 122 and 135 for the unchanged one, which is too little to pay memory for.
- **Gathering signatures for 40 ms,** from clients and for a leader, took 122, 119 and 137 µs in the same runs. That is within the noise, and delays every write.

## Why the device writes stay

Counters in the store divided what it wrote. The run had blocks of 83 rows, so that a save reached as small a share of the segments as it does at 45M rows. Such short blocks write the busy edges of tries more often, so the totals are too high.

| Bytes for a row | All tails in memory | 40% of them |
|---|--:|--:|
| Images, with their padding | 3,635 | 3,635 |
| The journal's new records | 1,069 | 1,795 |
| The cleaner's copies | 789 | 753 |
| Spilled tails | 0 | 2,014 |

The rule of a trie's shape fixes one fold for every 32 inserts, and a fold writes about 18 KB. In the 3.75 tries that a row changes at random, that alone is 2.1 KB of the target's 2.5 (*computed*).
Only folds that are stored as differences could meet it, and only images that are compressed in parts could halve an update's reads. Both change the file's format, and the first gives a cold query a second read.
