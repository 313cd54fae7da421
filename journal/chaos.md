---
area: testing
summary: An independent checker of the five promises, planted bugs, and faults on 12 machines
---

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

## Through Node, Python and the proxy (measured)

Commit `3e68f3a`, with 12 servers on one machine, by a reviewer who wrote none of it. `troth chaos` kept all five promises, over 87,880 answers and 20,074 commits.
A harness of the reviewer's own then drove the TypeScript package, the Python bindings and psycopg through the proxy, all at once, for 283 s. Servers were killed,
paused, emptied, rolled back and made to lie, three at a time and then more. Clients were killed 504 times. **All five promises held,** over 146,908 answers
and 27,615 commits, held against a replay in SQLite. With at most three faulty, none of 134,787 requests failed. Eight doctored records were each caught.

It found a period of a far-off time that a server and a phone worked out differently, and a needless error from a paused Node process. Both are mended.
With 3 of its 4 listed servers paused, the proxy took 3 to 6 s a read, and why is not traced. Browsers, Kotlin and power loss were not part of it.

The harness was run once more after those mends, at `6b87b21`, over 136,651 answers and 25,281 commits. **It flagged one write,** for never being listed as outstanding.
That write was proven committed 18 ms after it was unknown, before any listing, so the rule was wrong. A second reviewer checked its replacement, under which
the same record passes. One write through Node took 23 s with at most three faulty, which is not traced.

## On 12 machines, a third time (measured)

Commit `2e36715`, with [equal shares](shares.md), short time slices and early previews, run once by a reviewer who wrote none of it.
**All five promises held,** over 691,702 answers and 94,472 commits. Its load barely exercised early previews or the shares. After the
partition into 7 and 5, the benchmark that ran beside the checked clients again took over 50 s to recover, and why is not traced.

## On 12 machines, again (measured)

Commit `0bceb50`, with [snapshots in place of long replays](replay.md), compressed blocks, and the new handling of overload. It was run once, by a
reviewer who wrote none of it, with the faults, timing, sizes, seeds and load of the run below. **One thing differed by mistake:** the clients' machine was in
the first site, 80 ms from eight servers, where before it seems to have been near all twelve. So a read took 80 ms at the median, and not 3, and the checked
clients got a quarter fewer answers. `troth status` was also asked each second, and the second third of the faults began 10 s later.

**All five promises held:** 488,794 answers; 84,355 commits, 18,210 aborts, 714 rejections and 102 expiries; 85 outcomes first learnt at the end.
With at most f faulty no request failed, the benchmark's included. With more, 242 of the checked clients' did, 52 of them as "overloaded".
The benchmark found 0 of 935 sampled answers wrong, and 25 undecided.

**The rolled-back servers took a snapshot, and were back in 30 to 35 s, not 121 to 144.** They were 2,000 blocks behind, and chose it 3 to 4 s after they
started, reckoning the replay at 162 s. The last of them was signing again 19 s before three others were wiped, so the chain went on.
That margin is for 2.1 million versions of rows, and a larger state would use it up.

| Fault | Lasted | Reads | Writes | Failed requests | From its start until a server answered | And signed |
|---|--:|--:|--:|--:|--:|--:|
| power loss on 1, in a save | 33 | 1.9 | 1.4 | 0 | 5 | 6 |
| power loss on 3, in a save | 37 | 2.8 | 2.7 | 0 | 8 to 9 | 9 to 10 |
| 3 cut off | 41 | 3.0 | 3.3 | 0 | | |
| 3 cannot send | 31 | 2.5 | 2.5 | 0 | | |
| 3 cannot hear | 31 | 2.7 | 2.2 | 0 | | |
| 3 paused | 31 | 3.5 | 4.4 | 0 | | |
| 1 destroyed, and replaced with an empty disk | 46 | 2.3 | 2.6 | 0 | 24, by snapshot | 25 |
| 3 rolled back by 8.5 minutes | 7 | 2.3 | 2.1 | 0 | 30 to 35, by snapshot | 31 to 37 |
| 3 wiped | 7 | 3.1 | 2.1 | 0 | 28 to 34, by snapshot | 30 to 35 |
| 3 disks slowed to 20 operations a second | 51 | 2.0 | 2.1 | 0 | | |
| 1 disk full: it stopped, and said why | 41 | 2.4 | 0.8 | 0 | 16 | 17 |
| **More than f** | | | | | | |
| power loss on all | 16 | 22.9 | 29.1 | 46 | 5 to 6 | |
| all paused | 21 | 23.5 | 23.4 | 0 | | |
| 7 parted from 5 | 41 | 32.5 | 43.9 | 107 | | |
| a site of 4 cannot send | 31 | 22.6 | 32.6 | 51 | | |
| three sites parted | 21 | 17.0 | 24.9 | 0 | | |
| power loss on all, in a save | 15 | 18.6 | 22.8 | 38 | 5 | |

The columns are explained below. In all 16 saves the new file was not yet listed, and no server needed a snapshot after one. Two weaknesses remain:

- **A server on a slow disk says `ready` while it falls behind.** The three were about 140 blocks behind after 50 s, and their signatures were in no header that
  a client got until 11 to 13 s after the disks recovered. So compare the heights in `troth status` too, before harming another.
- **The benchmark again took over 50 s to recover from the parting of 7 from 5,** and 10 to 15 s from the other outages. It counted 26,540 failures
  from about 20 to 50 s after the healing, so some may have begun after the 30 s of grace; it does not record when. From 5 to 50 s after the healing the chain
  made 3.8 blocks a second, and none of the checked clients' 19,729 requests failed or took over 2.6 s. So the load program is again the likelier cause. It is still not traced.

## On 12 machines, before that (measured)

Commit `2ddc5ef`, with the store without a journal, blocks as outlines, and busy notes. It was run once, by a reviewer who wrote none of it.
Servers of 2 cores in three sites 80 ms apart; 500,000 rows at the founding; 25 minutes. On one more machine, of 8 cores, 48 checked clients
ran beside `troth bench` at 2,000 queries and 1,000 rows a second. Power loss dropped unsynced writes. The machines were virtual. Nobody lied.

**Promises 1 to 4 held:** 660,192 answers; 91,385 commits, 19,614 aborts, 753 rejections and 201 expiries; 188 outcomes first learnt at the end.
Each server by itself then gave every checked row. The benchmark found 0 of 884 sampled answers wrong, and 40 undecided.

**The checker called promise 5 broken, 231 times, because the chain stood still for 90 s in a fault that was planned as tolerable.** Three servers
had been rolled back by 2,000 blocks. A minute later three others were wiped, while the first were still replaying. So six were faulty, by
the reading that [guarantees.md](../docs/guarantees.md) had before the run. The chain went on within 2 s of the last replay's end. Checked again
with those 89 s marked as more than f, from the servers' logs, the same record keeps all five. The run was not repeated.

**The weakness is that replay is slow:** 121 to 144 s, where a server with an empty disk was back in 22 s. A server then fetched a snapshot only
when its replay was stuck, and not when it was long. [That has changed since.](replay.md) Still, wait for `troth status` to say `ready`, and for the server to sign
again, before harming the next.

A *wait* runs from a request until that client next succeeds. These are the longest of any checked client, in seconds, from one fault
to the next. The last column is how long the benchmark took to return to its rate once a quorum was back, to within 5 s.

| Fault | Lasted | Reads | Writes | Failed requests | From its start until a server answered | Benchmark |
|---|--:|--:|--:|--:|--:|--:|
| power loss on 1, in a save | 34 | 0.2 | 2.5 | 0 | 6 | |
| power loss on 3, in a save | 37 | 1.6 | 2.7 | 0 | 6 to 11 | |
| 3 cut off | 41 | 1.8 | 4.1 | 0 | | |
| 3 cannot send | 31 | 1.7 | 4.4 | 0 | | |
| 3 cannot hear | 31 | 1.6 | 2.1 | 0 | | |
| 3 paused | 31 | 2.8 | 4.0 | 0 | | |
| 1 destroyed, and replaced with an empty disk | 47 | 1.5 | 2.1 | 0 | 22, by snapshot | |
| 3 rolled back by 8.5 minutes | 8 | 1.3 | 2.6 | 0 | 121 to 144, by replay | |
| 1 disk full: it stopped, and said why | 41 | 0.4 | 1.3 | 0 | 17 | |
| **More than f** | | | | | | |
| 3 wiped during that replay, and their disks then slowed | 89 | 81.1 | 91.6 | 231 | 117 to 134, by snapshot | 20 |
| power loss on all | 16 | 22.4 | 25.5 | 24 | 5 | 15 |
| all paused | 21 | 24.1 | 23.7 | 0 | | 15 |
| 7 parted from 5 | 41 | 32.6 | 42.4 | 102 | | **over 50** |
| a site of 4 cannot send | 31 | 24.5 | 34.4 | 50 | | 15 |
| three sites parted | 21 | 14.6 | 23.9 | 0 | | 10 |
| power loss on all, in a save | 14 | 18.6 | 24.3 | 16 | 6 | 20 |

"In a save" means that a server was frozen up to 10 ms after its store began a new file, for a save or a merge, and then lost power. In all
16 cases that file was not yet listed. Every server opened its state again, and none needed a snapshot.

**The benchmark now recovers from each outage.** It had no failed request with at most f faulty, and 532,585 in and after the outages. After
the parting of 7 from 5 it ran at about half its rate for 30 s, and had only just caught up when the next fault came. The checked clients
meanwhile waited 7 ms for a read at the median, so the load program is the likelier cause; it began requests up to 4 s late. That was not traced.

**The crowd that returns is a short overload.** Of the checked clients' 423 failures, 40 were "overloaded", all in an outage or within 12 s of its end.

The record (499 MB) takes 3 minutes to check. The second check was made in 12 parts, each with every write and header, and the reads of a
twelfth of the clients.

## Earlier runs (measured)

All five promises held in each. On one machine, three servers lied in each fault of 12 s, and no request failed.

| Commit | Where | Answers | Commits | Lies caught | Longest wait with at most f faulty |
|---|---|--:|--:|--:|--:|
| `741e9bc` | 12 machines of 4 cores; 16 faults in 21 minutes; 2,000 rows a second | 416,692 | 70,907 | | 4.0 s |
| `e9f769b` | 12 machines of 2 cores; 16 faults in 21 minutes; 300 rows a second | 404,743 | 75,933 | | 2.9 s |
| `795ddfa` | 12 machines; 3 minutes; repeated power loss on all while parted; 3 disks wiped | 51,667 | 10,435 | | 2.0 s |
| `e9f769b` | one machine; seed 2; 30 faults | 128,148 | 26,078 | 545 | 3.1 s |
| `795ddfa` | one machine; seed 3; 20 faults | 85,519 | 17,681 | 538 | 2.3 s |

At `741e9bc` the benchmark never recovered from the first outage, so the last four faults met few writes. Its pool of connections had no bound:
56% of the load machine's CPU went into seeking a free port, and 1,536,239 requests failed while the servers were 80% idle. A first try had
been given up after 4 minutes for the same collapse, with no final audit. That run also had a damaged block log, and 3 slow disks on running servers.

## With mirrors (measured)

Mirrors were added later, by another hand, and the checker gained only a count. One follows the servers through the same liars as
clients, and the other follows only that one. During each fault one of them is killed, paused, cut off, wiped or rolled back. Each must
then reach a new block, and at the end give every row by itself. A seed harms the servers as it did before.

Eight runs on one machine, at about `08583c5`, with 8 clients: seeds 2 to 6 on 4 servers, 7 and 8 on 7, and 9 on 12. **All five promises held,**
and no request failed, over 86,432 answers and 19,242 commits; 17,303 replies came from mirrors. With at most f faulty the longest wait was 3.0 s.
Seed 3 failed at its first try: the shell that had started it ended, and the system hung up on the two paused processes.

## What it does not show

- A full disk under the store: it stopped the log before the store met it.
- The whole crowd that returns after an outage: the benchmark left 190,687 requests unsent in the last run. And the load was far below the peak.
- Whether a request that ended as overloaded had the notes for it. It is simply counted as failed.
- No server votes, proposes or previews falsely here. Nor is any clock wrong.
- It uses no `--cached`. The age of answers and `--strict` are checked only [since a later review](2027-01-05-an-independent-check-on-12-machines.md).
- Its clients can always turn from a mirror to a server, so it does not show how soon a mirror alone would serve them. Its liars withhold
  and delay blocks and time readings, but only the mirrors' own tests forge them.
- It does not see votes, so not whether a server voted while behind, or twice.
- Only the checked clients' writes are audited one by one. The benchmark's are only sampled, through its queries.
- Its transactions never read their own writes, and it uses no staff keys, history queries or rule over sums.
- Clients could reach more than one honest server throughout the faults within f.
- A local partition cuts the servers' own links, but not the HTTP by which a snapshot is fetched.
- Commit `e9f769b` had a bug that the first run missed and the simulation found: two restarts of all while no block could be made
  stopped the chain for good.
