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

The hard part was to lose the data, and four earlier tries did not show the bug. On that ext4, syncing *other* files saves most
unsynced data: of 720 KB appended to a file between such syncs, 612 KB outlived a power loss. The engine syncs each new file, and
starts one for each round's votes. So a power cut can easily hide a missing sync.

## On 12 machines (measured)

Commit `741e9bc`, run by a reviewer who wrote none of it. Servers of 4 cores in three sites 80 ms apart; 1,000,000 rows at the founding;
21 minutes. On one more machine, of 8 cores, 48 checked clients ran beside `troth bench` at 2,000 queries and 2,000 rows a second.
Power loss dropped unsynced writes. The machines were virtual, and their speeds vary. Nobody lied.

**All five promises held:** 416,692 answers; 70,907 commits, 15,346 aborts, 641 rejections and 48 expiries; 44 outcomes first learnt
at the end. Each server by itself then gave every checked row. The benchmark found 0 of 684 sampled answers wrong, and 6 undecided.
**But the benchmark did not recover from the first outage,** so the last four faults met few writes (see below).

A *wait* runs from a request until that client next succeeds. These are the longest of any checked client, in seconds, from one fault
to the next.

| Fault | Lasted | Reads | Writes | Failed requests | From its start until a server answered |
|---|--:|--:|--:|--:|--:|
| power loss on 1, in a save | 28 | 2.3 | 2.0 | 0 | 11 |
| power loss on 3, in a save | 34 | 2.2 | 3.3 | 0 | 8 to 12 |
| 3 cut off | 31 | 2.6 | 3.7 | 0 | |
| 3 cannot send | 26 | 2.2 | 3.8 | 0 | |
| 3 cannot hear | 26 | 2.1 | 2.3 | 0 | |
| 3 paused | 26 | 3.6 | 3.1 | 0 | |
| 3 rolled back by 4.5 minutes | 5 | 2.5 | 2.4 | 0 | 81 to 98, by replay |
| 1 disk full: it stopped, and said why | 31 | 2.6 | 0.9 | 0 | 13 |
| 1 block log damaged | 1 | 1.9 | 1.9 | 0 | 44, by snapshot |
| 1 destroyed, and replaced with an empty disk | 49 | 2.4 | 2.2 | 0 | 55, by snapshot |
| 3 disks slowed to 20 operations and 1 MiB a second | 38 | 3.6 | 4.0 | 0 | |
| **More than f** | | | | | |
| power loss on all, in a save | 23 | 25.1 | 28.9 | 0 | 5 or 6; one took 21 |
| 7 parted from 5 | 31 | 23.4 | 34.1 | 52 | |
| a site of 4 cannot send | 21 | 15.0 | 23.6 | 0 | |
| all paused | 16 | 17.7 | 16.9 | 0 | |
| power loss on all | 15 | 21.7 | 21.4 | 0 | 4 or 5 |

Writes resumed 1 to 6 s after a quorum was back. With at most f faulty, the benchmark too had no failed request.

**Large saves met power loss.** A save of 32 MiB or more goes [straight to files](store.md). At this rate most were about 26 MB at first, so nine
servers had `save_interval_ms = 6000`. Their journals then stayed almost empty, while files of 50 MB appeared. "In a save" means that a
server was frozen up to 120 ms after a save began, and then lost power. In 9 of 15 such cases a file was written but not yet listed.
Every server opened its state again.

**The benchmark collapses after an outage.** Its phones share a pool of connections that has no bound, and an outage of 20 s leaves 80,000
requests waiting. The load machine then ran out of sockets: 56% of its CPU went into seeking a free port. Few of its requests succeeded
in the last 400 s, and 1,536,239 failed. Meanwhile the servers were 80% idle, and the checked clients were served.

A first try was given up after 4 minutes for the same collapse, there at one process's limit of 20,000 files. The run above used 8
processes, and put the outages last. The first try had no final audit, so it shows nothing of promise 1. Its record kept the other four.

## Earlier runs (measured)

All five promises held in each. On one machine, three servers lied in each fault of 12 s, and no request failed.

| Commit | Where | Answers | Commits | Lies caught | Longest wait with at most f faulty |
|---|---|--:|--:|--:|--:|
| `e9f769b` | 12 machines of 2 cores; 16 faults in 21 minutes; 300 rows a second | 404,743 | 75,933 | | 2.9 s |
| `795ddfa` | 12 machines; 3 minutes; repeated power loss on all while parted; 3 disks wiped | 51,667 | 10,435 | | 2.0 s |
| `e9f769b` | one machine; seed 2; 30 faults | 128,148 | 26,078 | 545 | 3.1 s |
| `795ddfa` | one machine; seed 3; 20 faults | 85,519 | 17,681 | 538 | 2.3 s |

## With mirrors (measured)

Mirrors were added later, by another hand, and the checker gained only a count. One follows the servers through the same liars as
clients, and the other follows only that one. During each fault one of them is killed, paused, cut off, wiped or rolled back. Each must
then reach a new block, and at the end give every row by itself. A seed harms the servers as it did before.

Eight runs on one machine, at about `08583c5`, with 8 clients: seeds 2 to 6 on 4 servers, 7 and 8 on 7, and 9 on 12. **All five promises held,**
and no request failed, over 86,432 answers and 19,242 commits; 17,303 replies came from mirrors. With at most f faulty the longest wait was 3.0 s.
Seed 3 failed at its first try: the shell that had started it ended, and the system hung up on the two paused processes.

## What it does not show

- How servers bear a crowd that returns after an outage: the load machine gave way first. And the load was far below the peak.
- No server votes, proposes or previews falsely here. Nor is any clock wrong.
- It checks that answers never go back, but not their age in seconds, nor `--strict`. It uses no `--cached`.
- Its clients can always turn from a mirror to a server, so it does not show how soon a mirror alone would serve them. Its liars withhold
  and delay blocks and time readings, but only the mirrors' own tests forge them.
- It does not see votes, so not whether a server voted while behind, or twice.
- Only the checked clients' writes are audited one by one. The benchmark's are only sampled, through its queries.
- Its transactions never read their own writes, and it uses no staff keys, history queries or rule over sums.
- Clients could reach more than one honest server throughout the faults within f.
- A local partition cuts the servers' own links, but not the HTTP by which a snapshot is fetched.
- Commit `e9f769b` had a bug that the first run missed and the simulation found: two restarts of all while no block could be made
  stopped the chain for good.
