---
area: overload
summary: Serving has a flat profile, and a cache for allocations gained too little; one `wrk` had hidden how a mirror scales
---

# The fixed cost of a request, and a mirror's cores

**The aim was to cut what a validator spends outside proving and execution. The changes here save about 1% of the benchmark, which is within its noise.**
A mirror's poor scaling turned out to be mostly a fault of the measurement. All figures are *measured* on AMD EPYC virtual machines unless they are marked.

## Where the time goes

One of four validators took 1,650 queries a second over TLS, a fifth of them on new connections, and 2,000 rows a second. That is 40% of its share of the benchmark.
It had 1M rows and the queries repeated, so proving is understated. The build had no LTO, and had the cache for allocations that is described below. Each sample counts for the function that was running.

| Part | Share |
|---|--:|
| Executing and saving rows, and their signatures | 39% |
| Proving | 15% |
| Consensus, peers and time readings, of which much is waking threads | 11% |
| The kernel's sockets for clients, of which sending is 5.7% | 9% |
| TLS: X25519 2%, P-256 1.4%, SHA-2 1.1%, AES 1.7%, and the libraries' other code | 8% |
| Tokio and futures | 4% |
| HTTP and admission | 3% |
| The serving threads' allocations, copies, collections and sleep | 11% |

No function has over 2%. The hot instructions in the futures are the first loads from a connection's state, which leaves the caches while a visitor thinks and again while a reply waits for its time reading.
The kernel's part and the ciphers are the roofline of serving, since a query already takes one read and one write. They are 15 of these 35 points, so a perfect server would save a fifth of the process (*computed*).

`troth compare` spends 39 µs on Q3, of which 13 are in the kernel and 8 in proving. Twice PostgreSQL's rate would be 14 to 19 µs. **So a shorter path through HTTP cannot reach that target.**

## A mirror's cores

One `wrk` with eight threads had loaded the mirror of 16 cores, while the four small mirrors each had their own `wrk`. With one process for each of the mirror's cores, the unchanged release keeps 12.3 cores busy, where it had kept 7.9.
We did not find out whether the threads of `wrk` were too few or waited for each other. Both builds ran in turn on an idle machine of 32 cores, for 3 s each, with no writes.

| Thousands of answers a second | One on 4 cores | One on 16 | Four on 4 each | 16 against 4, by the medians |
|---|---|---|---|--:|
| 0.2.0 with the old load, on another machine | 37.6, 32.5, 37.8 | 79.5, 70.0, 73.5 | 104.9, 110.4, 125.6 | 2.0 |
| 0.2.0 | 37.4, 38.2, 38.9 | 111.6, 115.1, 111.2 | 113.8, 120.0, 124.0 | 2.92 |
| All the changes below, with the cache for allocations | 39.7, 39.1, 40.2 | 131.6, 141.7, 137.8 | 125.1, 117.9, 126.5 | 3.47 |

A large mirror now does 95% as much with each busy core as separate processes do, where it did 94%. So nearly all of the second step comes from its two further threads.

## What each change gained

| Change | Gain |
|---|---|
| At most two cores are left to the chain, so 16 cores have 14 serving threads and not 12 | 17% more cores are busy. Each thread also takes [its share of memory](../docs/storage.md#memory) from the connections and the cache |
| The connection table and the shared proofs are in shards, and nobody waits for a proof's lock | Those two locks caused 159 of the 199 sleeps, wake-ups and yields of three serving threads in 2 s. The proofs' 90 are gone. Throughput did not measurably gain |
| A thread gives turns for up to 1 ms between two calls of `epoll_wait`, and a query's state takes 1.8 KB and not 6 | 0.1 to 0.2 such calls for each write to a socket, where an overloaded 0.2.0 made one. With the shards, a query took 147, 148 and 147 µs against 147, 147 and 144, so nothing at that load |

For the last row, two lone validators with 2M rows ran side by side on four cores of a busy machine. `wrk` offered each 4,000 queries a second, and closed a connection after every fifth.

The one-machine benchmark ran in turn with 0.2.0 on the idle machine, with 3M rows for 8 s. The servers took 49.3, 48.0 and 49.7 s with all the changes and the cache for allocations, against 50.9, 49.6 and 49.2. No request failed, and no answer was wrong.

## What failed

- **A cache of freed blocks in front of mimalloc.** mimalloc hands out a page's other free blocks before the one that was just freed, and the first load from such a block was among the hottest instructions.
  Side by side, a query took 132, 129 and 151 µs with the cache, and 139, 136 and 154 without. A row took 2% less. The whole benchmark showed next to nothing, which is too little for an allocator of our own.
  The commit "Remove the cache in front of the allocator" removes it.
- **Inlining that allocator** may have crashed Rust 1.95. The release build of `troth-lab` ended in a segmentation fault, and passed once the four methods were never inlined and a switch for experiments was gone.
- **A purge delay of 10 s** for mimalloc, in place of 1 s, gave 47.4, 48.4 and 50.0 s in the runs above.

## Not built

- **Reusing a key share of TLS** would save under 1%, and weaken forward secrecy.
- **A shorter beat for a lone validator** would let `troth compare` use few connections, whose state stays in the caches. No real network would gain.
- **Sending the proof before its time reading** costs a second write for every query, and sending is already the largest single cost.
