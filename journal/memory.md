---
area: storage
summary: Where a server's memory goes, and what it gives up when there is little
---

# Where a server's memory goes

The store that this entry describes has been replaced by [segments with tails](2027-01-05-segments-with-tails.md).

**Twelve capped servers do not keep pace with 5,000 rows a second: [they write about 3,400](#how-the-pace-is-lost).**
**With 25M rows and a cap of 1,620 MB, one server now writes 5,000 rows a second, but has too little CPU left to answer all its queries.**
[Reading less](#reading-less) says what changed; the other sections are from before that.
With under 2 GiB a server turns huge pages off, and holds `unsaved_bytes` to a 16th of its memory and `feed_bytes` to a 32nd.
The machine and its disk were shared for every figure, at a load of 60 to 180 on 32 cores.

## What it holds

One `troth serve` on 4 cores, with 8M rows, a cache of 256 MiB and no cap, took 5,000 rows and 2,000 queries a second. A build that
is not kept sampled one allocation in each 512 KiB. It had no peers, so their buffers are missing. This is the last of four samples, after 41 s.

| | MiB |
|---|--:|
| Resident | 1,030 |
| **Held by the allocator, and not in use** | **311** (388 to 418 in the other three) |
| The cache of pages | 282 |
| Unsaved pages | 196 |
| Connections, most of them writes that wait for receipts | 120 |
| The feed for mirrors, on its way to 64 | 40 |
| The store's cache and filters | 38 |
| The engine's buffers, and the rest | 43 |

Unsaved pages reserved about twice what they filled, and are now copied to fit. fjall's memtables [went with it](compaction.md).

## The allocator

Six runs of `troth measure --soak` at once, with 2M rows and a cache of 64 MiB. They reached 2,500 to 3,750 rows a second.

| mimalloc | Resident after 24 s, MB |
|---|--:|
| As it comes | 673 |
| Giving memory back after 50 ms, not 1 s | 643 |
| **No huge pages** | **490** |
| No huge pages, and three other ways to give memory back | 471-477 |

In one overloaded run of four servers, the one with no huge pages and a delay of 100 ms took 11% more CPU. So huge pages stay on where memory is ample.

## Capped at a third

One server with 16M rows (3.15 GB) under `scripts/capped 1040`, on 4 cores that others used too. It was offered 4,167 queries and 5,000
rows a second, and chose a cache of 64 MiB.

| Two runs, of 70 and 60 s | | |
|---|--:|--:|
| Most resident, MB | 799 | 822 |
| Queries answered, a second | 3,691 | 3,224 |
| Rows a second | **2,761** | **2,114** |
| Read from the disk, GB | 15.7 | 10.9 |

It refused the rest as overloaded. Little was left for the system's cache of files. Its memory was not sampled in these runs; we suspect
connections, of which an overloaded server holds thousands. This disk also reads 8 MiB ahead, for each of the dozen files of a merge.

## Reading less

On 12 machines of 4 cores, capped at a third of 25M rows, 1,644 rows a second were written. To see why, one `troth serve` on 4 cores was
put under `scripts/capped 1620`, and `troth bench --network` offered it 5,000 rows a second. It takes every write from a phone itself, so it has
more connections and signatures than one of twelve. These are single runs of 20 to 30 s from a fresh founding, at a load of 35 to 80 on 32 cores,
so merging had not settled. Reads a second are the whole disk's.

| Offered 4,167 queries a second | Rows a second | Queries answered | Read, MB/s | Reads a second | System CPU, cores | Written, MB/s |
|---|--:|--:|--:|--:|--:|--:|
| Before | 3,825 | 2,322 | 177 | 12,400 | 0.73 | 41 |
| All pending transactions read ahead, by 8 threads | 4,987 | 4,104 | 192 | 15,000 | 0.85 | 54 |
| And no read-ahead by the system: 4 runs | 4,832-5,021 | 2,076-4,007 | 90-102 | 10,400-11,700 | 0.75-0.82 | 51-63 |
| **And LZ4: 2 runs** | 4,992-5,017 | 3,294-4,042 | **51-56** | **7,900-8,800** | **0.63** | **32-36** |
| The third row with no cap | 5,076 | 2,689 | 0 | | 0.41 | 51 |

**The column of queries is mostly noise.** Once the shared cores fell short, phones opened up to 14,000 connections and the server refused queries,
with no cap as well. Offered 2,500 a second, it answered all but one, with a p99 of 80 ms, in 3.0 cores. With no cap that took 23 ms and 1.9 cores.

- **A row needs about three pages from the store, and one or two of them from the disk:** a leaf in each of two indexes, and often the page above.
  Only transactions from peers were read ahead, so the first row of the table read none ahead, and is worse than one of twelve would be.
- **The system read twice what was asked.** Files are now opened for random reads. A server that starts with
  nothing cached and ample memory should warm up more slowly for it; that was not measured.
- **LZ4 takes the store from 196 bytes a row to 125,** so 1,620 MB is a third of the pages, but half of the files. Other rows may shrink less.
  With no cap, at 5M rows and 10,000 a second, two soaks side by side wrote 36-57 MB/s with it and 66-115 without. It cost 0.05 to 0.28 of a core
  in 2.6, some of which was slower cores, and a save took 300-360 ms instead of 185-260. Old files are still read.

| Also tried, at 2,500 queries a second | Read, MB/s | Reads a second | CPU, cores | |
|---|--:|--:|--:|---|
| As kept | 50 | 7,600 | 3.0 | Blocks read 750 times a second for themselves |
| 2 threads reading ahead | 43 | 6,600 | 2.8 | Blocks read 1,900 times; the p99 of writes was 1,051 ms, and 400 to 860 with 8 |
| Pages above the leaves are cached as if asked for twice | 42 | 6,300 | 2.8 | It asked the store as often; within the noise |
| That for the higher ones, and a cache of 300 MB, not 135 | 51 | 7,500 | 2.8 | What it gains, the system's cache loses |
| Dropping what a merge wrote from the system's cache | 48 | 7,500 | 2.8 | No gain; few merges fall in so short a run |

Without LZ4, a cache of 400 MB raised reads to 135 MB/s. Giving the store's own cache 80 MB instead of 32 spared a seventh of the calls that read
ahead, but no reads of the disk. Smaller blocks were not tried: a block for each page would more than triple the indexes (*computed*).
**The server still holds 700 to 850 MB,** and over 1,000 with a crowd of connections.

## On separate machines

Machines of 4 cores, 80 ms apart, each capped at 65 bytes a row: a third of its pages, and half of its files once they are compressed.
Each was offered 5,000 rows a second. One run each (*measured*).

| Servers | Rows | Queries a second, each | Rows a second | Block gap: p50; p99 | Write p99 |
|---|---|--:|--:|--:|--:|
| 4, not compressed | 45M | 250, for 60 s | all | 252; 348 to 607 | 782 to 1,263 |
| | | 1,000, for 20 s | all | 252; 521 | 1,074 |
| | | 2,000, for 20 s | **3,604** | 317; 2,279 | **9,207** |
| | 25M | 250 | **4,261 and falling** | 486; 2,367 | **10,313** |
| 12, compressed, in a slow hour | 45M | 1,000, for 150 s | **3,587** | 532; 2,883 | **never** |

A read of the disk cost about 130 µs of CPU there (*computed*), and a server made 5,000 to 9,000 a second. In [that slow hour](peak.md#slower-machines)
twelve servers did not carry the peak uncapped either.

Without read-ahead, a server with ample memory still read its disk 1,000 times a second after a minute. So it is turned off only once the
files take half of the memory.

## How the pace is lost

Twelve such machines at 45M rows, with [short slices](scheduling.md), were offered 5,000 rows and 12,000 queries a second. One run each (*measured*):

| Server | Rows a second: from 10 to 40 s | In the next minute | Write p99, from 10 to 40 s |
|---|--:|--:|--:|
| As it was | 4,154 | 3,488 | never |
| **With [early previews](previews.md#early-previews)** | **all** | 3,404 | 1,833 |
| And a leader that is behind passes its turn at once (`c198645`) | all | 3,395 | 2,051 |

The servers' logs of the last two runs show the way down:

1. A transaction takes 55 to 115 µs on most servers, and blocks keep pace.
2. After about 45 s, and then about every 55, that doubles for some 16 s **on nearly all servers together.** The likely cause is a merge of the store:
   they all save the same pages at the same pace, and the compactor was busy in such a spell.
3. A backlog forms. Each leader sizes its block by its own speed, and the machines differ threefold. So the quick propose 4,000 to 6,000
   transactions, which take the others 0.5 to 1.3 s. Slow leaders fall 3 s behind, and about one round in six is lost, with its execution.
4. Refused writes take five to seven calls each, over 5,000 connections to a server.

Four servers of 3 cores on one machine and one disk, capped at 1,950 MB with 30M rows, fall behind too. With 1,000 queries a second each, they
are short of cores from the start, so this setting cannot show what a merge does. One run each, some with builds beside them (`aa2c3e9`):

| | Rows a second, of 5,000 | Block gap p99 |
|---|--:|--:|
| As kept: for 130 s; for 35 s | 3,395; 3,772 | 2,069; 1,215 |
| Each server begins to merge at a moment of its own, at nice 5: 130 s | 3,405 | 1,453 |
| Reading ahead at the usual priority: 35 s | 3,562 | 2,181 |
| Each block first reads its pages on 16 threads: 35 s | 3,588 | 963 |

The last did end the block's waits for the disk, and spent the gain in CPU. In a profile, hashing threads had 31% and reading ahead 29%: 12 points of that
in the kernel's reads, and 5 in rebuilding the summaries that stored pages leave out. No function had over 7%.

**To try next, on separate machines:** merges at different moments, which a quorum can hide; and blocks sized by how long the quorum takes.

## The creep

The first soak grew by 4 to 5 MB a minute, in both stores. The likeliest cause is the soak's own tally of the pages of receipts: the record of
saves gives about 42,000 new ones a minute, and each took about 75 bytes, so 3 MB and not 1 (*computed*). The tally now keeps a hash of each address.

**That did not end it.** In [the new soak](compaction.md) the mean grew by 2 MB a minute from the second ten minutes to the third, and by 12 before that.
The tally is now about 1 MB of that (*computed*); the rest was not traced. The soak ended with 740 MB beyond its cache, against 770 after 90 s
of the old one at this size. No real server was watched for so long.
