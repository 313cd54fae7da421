---
area: sql
summary: Clients' signatures are checked in batches, and folds and updates do less; a row takes about 14% less CPU, and not half
---

# Fewer waits for memory, and larger batches of signatures

**The aim was half of the release's CPU for a row, and half of an update's CPU and reads. All three were missed.**
A row costs a whole validator 13 to 15% less than before, and an update 14% less. An update reads as much as it did. Roots and charges are unchanged.

## Where a row's time goes

Four validators with TLS took 5,000 rows a second with random ids, on top of 3M rows with all nine indexes, and no queries. They shared eight reserved cores
of a busy AMD EPYC with their load, and kept their files in memory. The builds had no LTO. These are µs of one validator for a row, from one profile each (*measured*).
The second profile was taken when the machine was slower, and still has the two designs that were dropped below.

| Part | Before | After | What changed |
|---|--:|--:|---|
| Making a base again, for a fold or an update | 18.5 | 12.4 | Only the tail is divided by version. A patched base is measured and not written. Buffers are reused |
| The rest of merging: tails, branches, reading bases | 42 | 40 | Seals are encoded in place, and keys are compared by words |
| Statements and their forecasts | 20 | 17 | Keys need no allocation; paths were fetched ahead |
| Fetching paths ahead | | 4.4 | Dropped |
| Signatures from clients | 12 | 6.2 | Batches of 20 ms |
| Signatures from peers | 12.7 | 10.7 | A leader hurries only when its block is nearly due |
| Saving, and freeing old nodes | 17 | 16 | Freeing in groups, which was dropped |
| The rest of HTTP, of which a receipt's proof is 4 | 24 | 28 | |
| Consensus, gossip, the mempool, and the rest of execution | 36 | 39 | |
| **All** | **182** | **174** | |

Across those parts, page faults fell from 8.8 to 4.8 µs. The allocator takes 9, mostly in cache misses on its free lists, and waking threads takes about as much.

## What it gained

Runs on this machine differ by up to a quarter. So the validators of one network ran different builds, and executed the same blocks at the same time (*measured*).

| µs of a validator for a row | Run 1 | Run 2 | Run 3 | Run 4 |
|---|--:|--:|--:|--:|
| Before | 176 | 172 | 149 | 156 |
| With the changes to execution | 165 | 158 | | |
| **With those to signatures too** | 169 (\*) | 162 (\*) | **126** | **137** |
| The same, with jemalloc and huge pages | 153 | 151 | 133 | 141 |
| The same, with a mimalloc that gives nothing back | | | 129 | 131 |

(\*) This validator alone was being profiled.

`troth measure --rows 1000000 --ids random --updates 99 --rows-per-s 2000 --queries-per-s 0` ran both builds side by side, on three seeds.
An update took 574, 602 and 614 µs before, and 493, 516 and 525 after. That build still wrote out a patched base.
The last build took 504, 526 and 509 against 591, 611 and 607, so leaving that out gained nothing measurable.

[The one-machine benchmark](2027-01-08-the-figures-of-the-second-release.md#on-one-machine) took 203, 195 and 192 s of the servers' CPU, in turn with 287, 277 and 273 for `ca92e14`, on a quiet machine.
That is 70%, where [the last comparison](2027-01-08-the-servers-cpu-against-the-release.md) had 83%.

With writes alone, we have no clean comparison with `ca92e14`. In three pairs of 10 s on the eight cores, with a load that verified everything, it took 36.8, 36.0 and 36.4 s, and this build 33.8, 35.7 and 30.7.
But one run of each failed thousands of writes, probably for want of cores. We did not find the cause.

**The price** is that a write in a stream waits 10 ms on average for its batch (*computed*), and that a thread which executes blocks keeps up to 0.5 MB of buffers.
Each of twelve validators takes a third as many writes from clients as each of four, so there the batches save only about 2 µs (*computed*).

## Forgeries in a batch

A forgery spoils its batch, and no address is charged for a batch's time. So a write deposits 64 credits to join one, and gets 65 back if it is a member's new transaction.
At most one write in 64 is then a forgery, at which rate batches cost no more than single checks (*computed*). A stranger can use up the credit, and the server then works as it did before.

## What failed

- **Fetching the paths of the next 32 transactions,** a level at a time, halved the time of the later descents. But it cost as much as it saved, since it works out each key and walks each path twice.
- **Freeing old nodes in groups,** with their children prefetched, took 4.1 µs against 5.0. The commit "Drop the fetching of paths ahead and the freeing in groups" removes both.
- **Another allocator** seemed to gain a tenth in the first two runs. That was the profiler's cost on the other validator.
- **Keeping up to 2 MB of buffers in every thread** failed a test of the memory that a block leaves behind. Only changes to segments now keep their large buffers, and less of them.

## What is left

We expected a few designs to halve the cost. But a row makes about 190 nodes (*computed*), hashing them takes only 4 µs, and no function has over 5% of the time.
With the roots and the charges fixed, each idea is worth 1 to 3%. These were not built:

- **Forecasting secondary indexes in a batch at the end of a block** could save up to 7 µs. A charge decides whether later transactions run, so a full block would have to be executed twice.
- **Images that are compressed in parts** are the only way that we found to halve an update's reads. That changes the file's format.
- **Fewer or narrower indexes, and transactions of several rows,** remain the large levers.
