---
area: recovery
summary: Other threads read ahead for a block and help its save, so a capped database replays 40% faster
---

# Catching up on four cores

**Decision.** Other threads read ahead while a block's statements run, and a large save uses a second thread. Roots, charges and the file's format are unchanged.

**The goal was 20,000 rows a second under the reference run's cap, and it was missed.** One database now writes 16,700 to 18,800, against 12,400 to 14,100 before.
A row's CPU fell by about 6%, which is within the runs' spread. Half of the first release's remains far off.

## The problem

On twelve machines, three validators that had been dead for 200 s executed about 8,300 rows a second, and did not catch up in the next 200 s.
With [the loan](2027-01-08-the-peak-under-the-cap.md#a-loan-from-the-reserve), and with new connections reset meanwhile, they took about 135 s. A block then took 0.10 s, and saves of 0.25 s followed each other without a pause.

A scratch program, not kept, replayed blocks of 1,250 writes on 16M rows with random ids, nine indexes, a cap of 1,150 MB and 100 MB of tails. It had four cores of a crowded Intel machine.
A row took 150 to 230 µs of CPU, so **the roofline of four cores was 17,000 to 27,000 rows a second.** Two single threads kept it well below that.

- **The statements took 54 to 63 ms of a block.** Their thread also asked the disk for every tail and image, at 4 to 9 µs of CPU and 9 to 21 µs of time each. It waited for each key that a Bloom filter let through, too.
- **A save took 35% of all CPU,** or 60 to 100 ms for each block, and then waited for its sync. Execution can run only about one save ahead.

## What each change gained

These are single runs of the scratch program. One build's CPU time varied by a third with the machine's load, so shares of a profile are given where there is one.

| Change | Gain |
|---|---|
| Other threads prepare batches of 32 transactions, and ask the disk for what earlier ones have changed | Statements and reading ahead: 59 to 70 ms a block, then 30 to 40 |
| A second thread writes and syncs a save's images | The save's own thread: 78 ms of CPU a block, then 55 to 62 |
| Eviction and the cleaner prefetch sixteen paths or nodes at a time | Saving, on both threads: 35% of all CPU, then 31% |
| A cold tail is spilled again at once also when the process's size limits the tails, and not only their share | In that state, the save's own thread: 70 ms, then 45. Writes: 15 KB a row, then 9.5 |
| The statements' thread prefetches the paths of its next batch | That thread: 37 ms of CPU a block, then 31 |
| The last save's nodes are freed during the sync | Not measured by itself. They were about a tenth of the save's own thread |

## All together

`dca8608b` and `4a5257de` ran in turn, three times each, on an AMD EPYC virtual machine with 32 cores (*measured*). The two benchmarks ran side by side on different cores, and shared one disk.

```sh
scripts/capped 2648 DIR taskset -c 28-31 troth-lab measure --from DIR --lap 15 --warm-up 1 --paced 1 --flat-out 3 \
    --queries-per-s 0 --saves 0 --questions 0
scripts/catch-up --rows 2000000 --away 60 --patience 27
```

The database had 45M rows with random ids, and its tails filled their share. Each run began with a cold cache, and went on from the store of the one before, which had grown by 4M rows at the last start.

| | Before | After |
|---|--:|--:|
| Rows a second, flat out | 14,136; 12,887; 12,389 | **18,721; 18,832; 16,719** |
| Cores busy | 2.2; 2.0; 2.0 | 2.7; 2.7; 2.8 |
| A block's median, ms | 81; 81; 85 | 56; 56; 63 |
| Its p99 | 189; 352; 329 | 162; 176; 180 |
| CPU for a row, µs | 152; 153; 158 | 144; 142; 162 |
| The same at 5,000 rows a second | 174; 163; 161 | 158; 140; 160 |
| A block's median at that pace, ms | 99; 87; 86 | 60; 54; 60 |
| Its p99, which is the slowest of 60 | 778; 106; 116 | 273; 478; 430 |
| Seconds until a validator that was dead for 60 s is ready | 15.5; 16.3; 16.1 | **14.2; 13.9; 16.4** |

The slowest paced block was worse in two of the three pairs. Each such block came in a lap with a save of over 0.6 s, so we suspect stalls of the disk, but did not trace them.

## Wrong guesses, and what failed

- **The [25 s](2027-01-08-copying-segments.md#catching-up-after-an-absence) after an absence of 60 s came from a flawed benchmark.** Servers at loopback addresses divide their cores among themselves, so the validator executed on two threads. The script now gives it four. The old figure is also from another machine.
- **Submitting 32 reads in one `io_submit`** cost the same CPU as 32 calls of `fadvise`.
- **Prefetching only the paths of the row in hand** gained nothing. It has too few paths to overlap.
- **Several blocks cannot be merged as one.** Each block stores its parent's header, and so needs that root.

## What is left

- The statements still take about 40% of a block's time on one thread, because each charge depends on the changes before it.
- Rarer saves would need memory that the cap does not have.
- A returning server's resetting of new connections has a test of when it begins and ends, but its gain was never measured by itself. On twelve machines it still let about 10,000 connections in.
