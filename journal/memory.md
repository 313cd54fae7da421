# Where a server's memory goes

**A server with 16M rows now survives a cap of a third of its data, but does not carry its share of the peak there.**
With under 2 GiB it turns huge pages off, and holds `unsaved_bytes` to a 16th of its memory and `feed_bytes` to a 32nd.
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

## The creep

The first soak grew by 4 to 5 MB a minute, in both stores. The likeliest cause is the soak's own tally of the pages of receipts: the record of
saves gives about 42,000 new ones a minute, and each took about 75 bytes, so 3 MB and not 1 (*computed*). The tally now keeps a hash of each address.

**That did not end it.** In [the new soak](compaction.md) the mean grew by 2 MB a minute from the second ten minutes to the third, and by 12 before that.
The tally is now about 1 MB of that (*computed*); the rest was not traced. The soak ended with 740 MB beyond its cache, against 770 after 90 s
of the old one at this size. No real server was watched for so long.
