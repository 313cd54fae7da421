---
area: overload
summary: A shortage of processor time adds about 100 MB in connections and threads' heaps, and the answer to that excess took a tenth more processor time
---
# A shortage that fed itself

## The question
On twelve machines, each of nine surviving validators logged that it held 80 to 100 MB too much, within two minutes of becoming short of processor time. Why?

## What was measured
One validator of 0.3.0 had 1.5M rows, 4 cores and 2,648 MB, and took 2,500 queries and 2,500 rows a second from visitors. Its quota was then cut to three quarters of what it used. The machine was crowded, so only the bytes mean much.

| | Run 1 | Run 2 |
|---|--:|--:|
| Resident MB before the cut | 651 | 640 |
| 40 s after it | 733 | 747 |
| Of that growth, the tails, interiors and cache | 7 | 6 |
| Open connections, before and after | 6,700; 5,000 | 7,300; 12,600 |
| Transactions in the mempool, at most | 1,032 | 1,273 |

At the end of run 2, a debugger had the allocator collect.

| Who collects | MB freed |
|---|--:|
| One thread, which is all that a server did, and only in an emergency | 1 |
| The three background threads of execution | 36 |
| The four threads that execute a late block | 4 |
| The engine's sixteen threads | 81 |
| The three serving threads | 0 |
| All others | 13 |

## What it means
- **The 80 MB are the threshold of the warning.** A server whose tails fill their share has next to no room, so any growth crosses it.
- **The growth is not in the mempool, and connections are the lesser part.** Those explain 30 MB in run 2 (*computed*), and none in run 1. Socket buffers are not in the figure at all.
- **The rest is most likely in threads' heaps.** Late blocks move to another pool, whose threads fill pages of their own. Only its owner can free a page, and the pool that the blocks have left is idle.
- **The answer made it worse.** From 80 MB of excess until there was none, the allocator gave memory back at once. [That saves 18 MB and takes a tenth more CPU](2027-01-10-where-the-memory-goes.md), from a server that was 5 to 10% short. The excess also evicted twice its size in tails.

## What changed
- While there is any excess, each save has execution's threads and its own collect, before it evicts.
- Memory is given back at once only from 160 MB of excess, where the reserve begins, and only until that is down to 80.

**Neither change was measured under load,** since an excess with huge pages needs a state of about 45M rows.

## What is left
The engine's threads hold the most, about 5 MB each. The engine builds its own runtime and offers no hook on them. Having each collect when it next runs a task would probably gain little, since it then takes a new page at once.
Fewer such threads might. Lowering `allow_thp` for good was not tried.

## Blocks come first sooner
- A block gets all background threads once two would take over 120 ms, where it used to wait for a block of 250. In one database, four threads took 90 to 101 ms where two took 109 to 125, for up to a tenth more CPU.
- A block that honest peers have already passed is never run at a low priority. Before, that needed the next block to be waiting, which in a replay it may not be.
- The lag for hurrying went by certificates, which stop when the quorum needs this very server. It now also goes by what f + 1 peers have signed, and such a server hurries from 1 s on.
- No priority helps without the permission or under a quota, so from 2 s on such a server sends first calls on to others. Pausing the serving threads instead would have delayed time readings, and have been one more throttle.
