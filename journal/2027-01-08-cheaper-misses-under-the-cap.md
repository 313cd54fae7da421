---
area: storage
summary: A query that needs the disk tries again on its own thread, which with kept buffers saves 8%; the profile-guided build crashed the compiler
---

# Cheaper misses under the cap

**The aim was half of the release's CPU for a query with memory capped. These changes save 8%, and the aim was missed.**

## The problem

In the reference run with three servers dead, a survivor spent 1.8 cores in its serving threads and 0.7 in the threads that wait for the disk.
Such a *cold* thread wakes for one query, finds nothing in the processor's caches, proves the query from its start, and wakes the serving thread again.

We profiled a lone validator with 12M rows and a cache of 70 MB. Its machine was overloaded, so only the shares within proving mean anything (*measured*, one profile).

| Part of proving | Share |
|---|--:|
| Decoding and recoding summaries | 16% |
| Making the nodes of pages and tails | 15% |
| Parsing a base, copying its rows and hashing its branches | 12% |
| Reading an image and its checksum | 10% |
| Decompressing it | 5% |

## What each change gained

`scripts/measure-server capped` ran each build in turn on a quiet AMD EPYC of 32 cores, for 7 s after 7 s of warm-up. That is one validator with 45M rows, 2,925 MB, 5,556 queries a second and no writes.
Every answer was verified, and none failed (*measured*). The runs shared one seed.

| Build | µs of the server's CPU for a query | Gain at the median | Query p99, ms |
|---|---|--:|---|
| `d793fd32` | 359, 349, 347 | | 34, 33, 33 |
| Images are read, and pages hashed, in memory that the thread keeps | 332, 344, 342 | 2% | 33, 33, 32 |
| **A query also tries again on its own thread** | **297, 322, 326** | 6% more | 34, 34, 35 |

**Trying again.** Linux starts a read even when `RWF_NOWAIT` makes it return at once. So the query sleeps for a millisecond, and starts again on its serving thread, up to three times.
If a try reads nothing, the query goes to the cold lane as before, so a slow disk costs it one wasted try. The pause usually passes while the query waits for its time reading.
In two profiles of the overloaded machine, the cold threads' share of serving fell from 9% to 0.5%.

**Kept memory.** A cold or serving thread may now keep up to 0.5 MB, as a thread that executes blocks does.

**Leases in a linked list.** Each request renews its connection's lease three times, under a lock that all serving threads share. The leases were in a B-tree.
A saturated mirror with three serving threads answered 30,300, 33,800 and 33,800 queries a second before, and 33,800, 36,000 and 36,000 after. With two threads the ranges overlapped, so the gain is uncertain.

## What failed

- **Profile-guided optimisation** suits a profile as flat as this one. The build with counters worked, but Rust 1.95 then crashed with a segmentation fault in LLVM's `AsmPrinter`, both with `troth-lab` and for `troth` alone.
  We tried it only with thin LTO, and have no figure. The commit "Remove the profile-guided build" removes the script. It deserves another try with a later compiler.
- **The first measurement of a mirror used 3.1 of its 16 cores.** Its `network.json` listed five servers on loopback, so it took a fifth of the cores. The script now lists only the validator.
- **`troth compare` left Troth's server 5 to 10% busy,** because every query now waits for a time reading. It now gives Troth 200 and 700 connections, where PostgreSQL keeps 6 and 24.

## Not built

- **Images that are compressed in parts.** Reading, decompressing and parsing a base are 27% of proving. A part still takes a system call, an interrupt and the base's branches, so the saving would be about half of that, or 6% of a query (*estimated*), for a new stored form.
- **Going on where a query stopped.** The prover borrows from its stack, and would have to become a state machine that holds opened segments while it waits.
- **[Fat LTO](2027-01-08-the-servers-cpu-against-the-release.md#fat-lto-was-not-adopted) and [jemalloc](2027-01-08-fewer-waits-and-larger-batches.md#what-failed)** were measured before, and not again.
- **Cheaper handshakes.** Their time is in the library's assembly for X25519, P-256 and SHA-256.
