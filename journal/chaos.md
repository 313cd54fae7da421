# Chaos: an independent check of the five promises

## The problem

The tests of each part were written by those who built it. So one reviewer, who had not read the server or the database, wrote
`troth chaos` from the promises and the documents. [guarantees.md](../docs/guarantees.md) says what it requires.

| Choice | Why |
|---|---|
| Replay into SQLite, and not search for a serial order | receipts name each write's version, so there is only one order to try |
| Read all receipts again at the end | that settles every `unknown`, and shows a lost write even if it changed no row |
| Record a digest of each answer, and not its rows | even so, 21 minutes make 330 MB |
| Log each row before and after each write, by triggers | a conflict is then one `WHERE`, and so is an abort without one |
| Its own 16 funds | it can run beside `troth bench`, on a full ledger |

The limits (30 s for a request, 30 s of grace, 120 s for a server to return) were set before the first run.

## Can it fail? (measured)

Each bug was planted by itself, and never committed. The first four ran on 12 local servers, with seed 1 and `--hold 6`.

| Bug | What the checker said |
|---|---|
| a quorum of 7, in the engine and the client | promise 1, 30,601 times: headers with 7 signers. No fork came of it, since no server voted falsely |
| no check of completeness | promise 3, 192 times: rows missing, totals wrong |
| no conflicts on ranges, only on rows replaced | promise 4, 128 times |
| no newest header stored | promise 3, 110 times: a step back after a restart |
| no sync at all, on 12 machines with power loss on all | promise 1, 328 times: confirmed writes gone. Promise 2, 30 times; also 3 and 5 |
| no sync before voting, likewise | promise 1, 545 times: confirmed writes gone. Promise 2, 26 times; promise 3, 1,373 times |

**No sync before voting** was planted by a second reviewer, at `38d3926`, in a copy of the engine. Each sync of the votes and blocks
was put off until just before the state's next save, so the state was never ahead of the log. Twelve machines lost power together,
three times in 100 s, under 24 clients. `save_interval_ms` was 20,000, so that all saved at the same heights, every 32 blocks. They
came back at heights 63, 127 and 191, and built other blocks there. **The same run without the bug kept all five promises,** over
21,923 answers and 5,508 commits, with no failed request. The checker needed no change.

The hard part was to lose the data. These tries came first:

| Try | What happened |
|---|---|
| only the block log's sync calls taken out | nothing was lost, and nothing found |
| its early write-back taken out too | every state was ahead of its log, and all waited for a snapshot. Ended before its verdict |
| syncs put off, but new files still synced, and a sound network on the same disks; default settings | the logs reached almost to the last block, but 7 servers had forgotten votes and kept silent, and one could not open its log. The chain stopped for good. The checker reported promise 5, and promise 1 for every write, since none could be read back |
| the same, with saves every 32 blocks | the chain stopped likewise. Ended before its verdict |

On that ext4, syncing *other* files saves most unsynced data: of 720 KB appended to a file between such syncs, 612 KB outlived a power
loss. The engine syncs each new file, and starts one for each round's votes. So a power cut can easily hide a missing sync.

## On 12 machines (measured)

Commit `e9f769b`. Servers of 2 cores in three sites 80 ms apart; 500,000 rows at the founding; 21 minutes. The 48 checked clients ran
beside `troth bench` at 500 queries and 300 writes a second. Power loss dropped unsynced writes. The machines were virtual, and
their speeds vary. Nobody lied.

**All five promises held:** 404,743 answers; 75,933 commits, 15,990 aborts, 751 rejections and 96 expiries; 87 outcomes first learnt
at the end. Each server by itself then gave every checked row.

A *wait* runs from a request until that client next succeeds. These are the longest of any client, in seconds, from one fault to the next.

| Fault | Lasted | Reads | Writes | Failed requests |
|---|--:|--:|--:|--:|
| power loss on 1 | 30 | 2.9 | 2.0 | 0 |
| power loss on 3 | 32 | 2.2 | 2.0 | 0 |
| 3 cut off | 40 | 2.2 | 2.7 | 0 |
| 3 cannot send | 30 | 1.8 | 2.9 | 0 |
| 3 cannot hear | 30 | 2.1 | 2.1 | 0 |
| 3 paused | 31 | 2.5 | 2.3 | 0 |
| 1 destroyed, and replaced with an empty disk | 71 | 2.0 | 2.3 | 0 |
| 3 rolled back by 10 minutes | 7 | 2.1 | 2.0 | 0 |
| 3 disks slowed to 20 operations and 1 MiB a second | 56 | 2.4 | 2.1 | 0 |
| 1 disk full | 40 | 1.5 | 1.3 | 0 |
| **More than f** | | | | |
| power loss on all | 15 | 19.9 | 22.2 | 0 |
| the same, after 3 had been cut off for 20 s | 10 | 14.0 | 16.7 | 0 |
| all paused | 20 | 24.2 | 23.6 | 0 |
| 7 parted from 5 | 40 | 34.9 | 45.1 | 104 |
| a site of 4 cannot send | 30 | 24.4 | 33.5 | 52 |
| the three sites parted | 20 | 14.8 | 24.1 | 0 |

- Writes resumed 3 to 7 s after a quorum was back. Reads outlast a partition by 10 s, the default `--max-age`.
- The empty server installed a snapshot in 12 s, and answered 16 s after it started.
- A rolled-back server took 42 s to replay 2,260 blocks. Meanwhile it answered nothing.
- The full disk stopped its server with the right reason, but by way of a panic in the engine. It was back 7 s after a restart.
- The benchmark found 0 of 975 sampled answers wrong. Of its 967,000 requests 36,577 failed, the first at its own cap on waiting
  requests. It does not record when, so they are not shown to lie within the outages.

**Again at `795ddfa`,** after the rejoining was mended: 3 minutes, from empty tables, with a second network on the same machines.
All five held, over 51,667 answers and 10,435 commits.

| Fault | Lasted | Reads | Writes | Failed requests |
|---|--:|--:|--:|--:|
| power loss on all | 5 | 12.4 | 10.8 | 0 |
| 7 parted from 5, and meanwhile power loss on all, three times | 22 | 23.4 | 27.0 | 51 |
| 3 disks wiped | 6 | 1.6 | 2.0 | 0 |

## On one machine (measured)

Twelve servers and 24 clients, with three liars in each fault of 12 s. Every promise held, and no request failed.

| Commit | Seed | Faults | Answers | Commits | Lies caught | Longest wait with at most f faulty |
|---|--:|--:|--:|--:|--:|--:|
| `e9f769b` | 2 | 30 | 128,148 | 26,078 | 545 | 3.1 s |
| `795ddfa` | 3 | 20 | 85,519 | 17,681 | 538 | 2.3 s |

## What it does not show

- No server votes or proposes falsely here; the simulation does that. Nor is any clock wrong.
- It checks that answers never go back, but not their age in seconds, nor `--strict`.
- Its transactions never read their own writes, and it uses no staff keys, history queries or rule over sums.
- A local partition cuts the servers' own links, but not the HTTP by which a snapshot is fetched.
- The load was far below the peak.
- Commit `e9f769b` had a bug that the first run missed and the simulation found: two restarts of all while no block could be made
  stopped the chain for good.
