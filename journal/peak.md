# The peak

**The peak is not carried yet.** The writes are by themselves, and the queries are with too long a wait. [performance.md](../docs/performance.md) has the figures, and this
has the way there. All are from single runs of about a minute, at 16M rows.

The servers were 12 virtual machines of 4 cores in three sites 80 ms apart, and the load came from six of 8 cores, 50 ms away.
Their network ran through a tunnel that took 1.1 of each server's cores. Machines differed by up to twofold, and up to 8% of
their time was taken by their hosts.

## Where a server's cores go

At 50,000 queries and 2,000 rows a second: the tunnel 1.1; queries 1.1; executing 0.45; gossip, saving and time readings 0.2;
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
| Pinning the hashing threads, and raising their priority | their part of a block fell from about 122 to 68 µs a transaction. It was done by hand, and its cost to queries was not measured | not yet |
| The allocator: never giving memory back; no huge pages | within the noise | no |

## Wrong guesses

- **That cold pages were the cost.** With none, a transaction still took 160 µs of CPU, twice what it takes in a block of 5,000 on
  an idle machine. Smaller blocks share fewer nodes, and queries empty the processor's cache.
- **That refusing any query 50 ms late was harmless.** Stalls of that length are common, and the refusals made the p99 1,555 ms.
  Only a crowd that lasts is refused now.

## What stands in the way

1. **Overload feeds on itself.** Once receipts take over 2 s, a write goes on to one server after another, and holds a connection at
   each. Load machines then ran out of sockets, and the rows a second fell to 1,400-2,400. Servers hold 28 s
   of writes (*computed*) before they refuse any. They should refuse far sooner, and a phone should not call on while the chain itself is slow.
   The benchmark's phones also share a pool of connections that has no bound, so it [collapses after an outage](chaos.md) even if servers are idle.
2. **The slowest leaders set the pace.** A quorum needs only the quickest 9, but every server leads, and must first execute the parent.
3. **CPU.** A quarter must go, or the tunnel. When cores are short, reads that are merely delayed also pass for cold, and 0.3 of a core
   moves to the cold lane.
4. **Memory.** A server holds about 1 GB beside its cache, so a cap of a third of the data needs well over 16M rows.
