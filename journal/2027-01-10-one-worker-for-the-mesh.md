---
area: consensus
summary: One thread carries the mesh and the timekeeper, which spares a validator over half of its runtime's context switches and a seventh of its CPU; the aim of half was missed
---

# One worker for the mesh

**Decision.** A validator with four cores or fewer runs the engine's runtime on one worker thread, not two. The timekeeper is a task on that runtime, and the router has a thread of its own.

**The aim was to halve the 0.6 cores that the runtime's threads took on twelve machines, and it was missed.** The two changes save about a seventh. No message or format has changed.

## What those threads do

Twelve validators of 0.3.0 took 5,000 rows and 1,500 queries a second, with their files in memory. They shared four cores of a crowded AMD EPYC with their load.
A preloaded library made all their clocks and timers run six times slower, which keeps the peak's batches and messages. The threads named `tokio-rt-worker` then took 0.5 cores for each second of that time. These shares are from one profile (*measured*).

| Part | Share |
|---|--:|
| The workers: sleeping and waking | 15% |
| The workers: encrypting and sending; receiving | 9%; 4% |
| The workers: the channels' queues, the engine, the block log and the rest | 25% |
| Writes' signatures, from gossip and from blocks; the rest of gossip's thread | 15%; 2% |
| The timekeeper, of which signing and checking are over half | 15% |
| The executor's own thread; the saver's; the certifier's | 8%; 4%; 2% |

The last three rows had threads of their own, which inherited the workers' name. A late block runs its statements on the executor's thread.
So the rise to 0.9 cores after a fault was probably execution, and not ordering. Those threads now have their own names.

A validator sent 1,440 messages a second: 780 for stamps, 280 of gossip, 95 acknowledgements of gossip, and 280 for votes, certificates, grants and clocks. With packets of 1,500 bytes they took 2,800 packets, of which 760 only acknowledged others.

With three validators dead, the others' runtimes took 338 ms a second against 339 in one pair of runs, and 543 against 507 in another. Neither profile showed work for the dead, nor did one with three validators catching up.

## What each change gained

Twelve validators took 5,000 rows and 6,000 queries a second on a quiet machine of 32 cores, on two cores each, with no delay between them and no LTO.
The variants ran side by side in one network, on three validators each. The figures are ms a second of the threads above, in three runs (*measured*).

| Variant | Runs | Context switches a second | Gain | |
|---|---|--:|--:|---|
| Two workers | 333, 325, 342 | 3,760 | | |
| **One worker** | 307, 302, 310 | 2,790 | **7 to 9%** | kept |
| One worker, in another network | 305, 299, 289 | 2,830 | | |
| **That, with the timekeeper as a task** | 286, 276, 271 | 1,590 | **6 to 8%** | kept |
| That one worker, polling only the channels that have messages | 304, 293, 290 | 2,800 | -1 to 2% | dropped |
| That one worker, with gossip unchecked for 500 ms and batches of 1,500 | 301, 282, 287 | 2,850 | 0 to 6% | dropped |

With slowed clocks on the crowded cores, both changes together gained 20, 16, 19 and 19%, since a thread that wakes there finds colder caches. The timekeeper's move alone gained 3 and 5% with two workers.

Whole networks with one worker and with two had the same waits on the quiet machine. A write's p99 was 438 to 442 ms against 440 to 445, and a query's 21 ms against 20 to 28.

## What it costs

[An earlier trial](2027-01-08-a-cheaper-intake.md) rejected one worker, because a slow task would hold up every vote. It gained a third as much, probably because it had no stamps to carry. The risk remains, and these things limit it:

- Whatever syncs a file, executes a block or checks writes' signatures runs on another thread.
- The router checks a signature for each relayed message, and a faulty peer may send 8,192 a second. So it has moved to its own thread.
- The worker needs about 0.2 cores at the peak (*computed* from the shares above). Where more threads than cores are ready, it gets one thread's share and not two.
- A server with more than four cores keeps two workers.

The worker still decodes gossip and fetched blocks, so a block of 2 MB delays stamps by some milliseconds. They crossed the workers before too.
It also waits if one task reads the vote record while another syncs it, which happens only while a validator abstains or starts.

An independent review found two more costs:

- The fence read a file on the worker before each signature. That read now hands the worker's tasks to another thread, eight times a second. The figures above do not include this.
- A stranger now sets some of the worker's load, since each nonce is hashed and granted there, up to 4,096 in one step. Only the serving threads bound that rate. The reviewer estimated a third of the worker, and no flood was measured.

## What was ruled out

- **The curve library's code for AVX-512** is now worth more than it was. On an EPYC that has it, a signature took 26 µs against 40 alone, and 6.8 against 8.7 in a batch of 417 (*measured* on one core at the same time; a third run was 45% slower for both).
  That is about 2 µs a row. It needs `--cfg curve25519_dalek_backend="avx512"` in every build for x86-64, and the quiet machine lacks the instructions, so no whole validator was timed with it.
- **Batches are large enough.** A signature takes 14 µs among 125, 9.7 among 250, 8.7 among 417 and 8.0 among 1,250. None is checked twice.
- **Votes and certificates** take about 2% to check.
- **Gossip that is timed for the next block** would save about 100 messages a second, which is 3% (*computed*). It was not built.

## What is left

Stamps are over half of the messages, so the timekeeper's beat is the largest lever. A write's receipt takes 300 ms at the median with no distance at all, of which 125 are the wait for the next block.
Distance and execution make up the rest of the 0.8 to 2 s on twelve machines (*computed*). Gathering signatures and gossip adds at most 70 ms, and was not changed.
