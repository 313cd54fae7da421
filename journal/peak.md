---
area: runs
summary: The peak on separate machines; where the cores go, what was tried, and what stands in the way
---

# The peak

This was measured before [ordering first](2027-01-05-order-first.md). Previews and block sizing are deleted.

**The peak was carried on quick machines, unless memory was capped. On [slower ones](#slower-machines) it is not.** [performance.md](2027-01-08-measurements-up-to-the-first-release.md) has the figures, and this
has the way there. All are from single runs of about a minute, at 16M rows.

The servers were 12 virtual machines of 4 cores in three sites 80 ms apart, and the load came from six of 8 cores, 50 ms away.
Their network ran through a tunnel that took 1.1 of each server's cores. Machines differed by up to twofold, and up to 8% of
their time was taken by their hosts.

## Where a server's cores go

**Now,** at the peak: the tunnel 1.0; queries 0.6; executing 0.3; reading ahead 0.2; gossip, saving and time readings 0.25; consensus 0.1;
compaction 0.1; idle 0.9 to 1.6.

**Before,** on other machines of the same kind, at 50,000 queries and 2,000 rows a second: the tunnel 1.1; queries 1.1; executing 0.45; gossip, saving and time readings 0.2;
compaction 0.15; consensus 0.1; idle 0.7. At 5,000 rows, executing takes 0.8 and the two after it 0.5. That comes to the whole machine.

The profile is flat, and mostly waits for memory. Hashing and merging summaries are about a quarter of executing.

## What was tried

| Change | What it did (*measured*) | |
|---|---|---|
| [Previews](previews.md) | a round holds one execution, not two | kept |
| Reading a transaction's pages while it waits | pages read during a block fell from 2.4 to 0.7-1.6 a transaction, for about a fifth more CPU. The block's time was within the noise between machines | kept, for slow disks |
| 40% of the page cache for newcomers, not 3% | upper pages read again fell from 5,200 to 2,900-3,050 a second; 70% gave 2,500-2,650, and more misses for queries | kept |
| Adding up funds side by side, before the transactions run | not measured by itself | kept |
| Upper pages of 16 links, not 32 | 8.6 KB written for each transaction, not 10.8; no change in CPU. With 8 links it was 7.1 KB; with 1 KB leaves 7.7 KB and 208 bytes a row on disk | kept |
| [Time from the nearest peers](current.md) | with few queries, the p99 of one with a nonce is within 8 ms of one without; before, its median was 88 ms longer | kept |
| [Cheaper proofs](proving.md), [lanes](serving.md), [a store without its lock](store.md) | see each | kept |
| A cache of 6 GB | almost no pages were read, and executing was no quicker. Memory that is touched for the first time is slow on these machines | no |
| Pinning the hashing threads, and raising their priority | their part of a block fell from about 122 to 68 µs a transaction. It was done by hand, and its cost to queries was not measured | [no](scheduling.md) |
| The allocator: never giving memory back; no huge pages | within the noise | no |

## Wrong guesses

- **That cold pages were the cost.** With none, a transaction still took 160 µs of CPU, twice what it takes in a block of 5,000 on
  an idle machine. Smaller blocks share fewer nodes, and queries empty the processor's cache.
- **That refusing any query 50 ms late was harmless.** Stalls of that length are common, and the refusals made the p99 1,555 ms.
  Only a crowd that lasts is refused now.

## The second round

The query p99 and the write p99 at the peak, in ms, over stages of 10 to 20 s on one set of machines. **Runs of one build differ as much as
neighbouring rows do,** since up to 1.2 cores of a server were taken by its host.

| After | Queries | Writes |
|---|--:|--:|
| Reads without the store's lock, a single-threaded runtime for each serving thread, and [busy notes](overload.md) | 88; 265; 750 | 927; 2,013; never |
| [Cheaper execution](executing.md) and [queries](query-cost.md), [transactions sent once](relay.md), less eager hedging | 105; 115; 126 | 1,101; 1,224; 2,400 |
| [A lighter store](compaction.md), turns for woken requests, and a late leader's smaller block | 87; 89; 94; 107; 117 | 790 to 1,349 |

Not kept:
- **Gossip every 50 ms, with saves every 6 s:** queries 137 to 177, and writes 1,829 to 3,229. The two were not tried apart.
- **Two serving threads in place of four:** one of two runs collapsed.
- **Serving threads at nice 5,** and **serving in rounds:** see [overload.md](overload.md) and [query-cost.md](query-cost.md).

A leader whose host was starving it lost its round while it executed the parent, which cost 1.1 s each time. It now proposes only what fits
in the time that is left.

**A wrong guess:** that a quarter of the CPU had to go first. The first run that carried the peak came before any was cut. What had been taken
for a lack of cores was in part an overload feeding itself, and in part slower machines. How much of each is not known.

## What stands in the way

1. **Capped memory.** At 1,620 MB a server held 970 itself, which left 650 to cache 5 GB of files. It read the disk 12,000 times a second, and a
   transaction took 205 µs of a block, not 60. Over 700 MB of that memory does not grow with the data, so larger data should fare better. That was not run.
2. **The first 40 s** of a cold network, and of phones that have yet to meet the liars.
3. **Refusing writes comes too easily.** With 3 servers dead, one hiccup had 900 refused.
4. **With one server dead in each site,** a time reading needs a far one, and a waking phone's p99 rose from 96 to 164 ms.

## Slower machines

Three later sets of twelve machines did not carry the peak at 16M rows. A transaction took 85 to 280 µs to execute, where an hour before, at 4M rows,
it had taken 77 to 93 under twice the queries. One-core machines of that hour answered under half as many queries as before.

The first guess was a regression, and part of it was: [a low priority for serving](overload.md#a-flood-of-queries-and-the-chain), since taken out.
But `742e414`, which had carried the peak, failed on the same machines. The last 15 s of each run (*measured*):

| Server | Queries a second; p99 | Rows a second | Block gap, p50 |
|---|---|---|---|
| `742e414`, on compressed data | 50,048; 283 and 50,362; 381 | 4,675 and 3,567 | 422 and 575 |
| Three threads, at the usual priority, as now | 50,078; 315 | 4,758 | 297 |
| Four, with the changes to the store and the backlog turned off | 49,831; 203 and 49,288; 759 | 4,799 and 4,140 | 387 and 342 |
| The same, on data that was never compressed | 50,005; 338 | 3,662 | 524 |

**So the peak is carried with no slack.** In these runs about one core in four was idle, while a round took its execution and 170 to 400 ms more.
Execution now [overlaps the votes for the parent](previews.md#early-previews), and threads [wait less for a core](scheduling.md). The two were not run together at the peak.
