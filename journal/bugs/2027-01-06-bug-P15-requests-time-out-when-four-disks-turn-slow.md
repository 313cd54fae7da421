---
state: partly fixed
---

# P15: requests time out when four disks of twelve turn slow

This bug is narrowed but still open, and breaks promise 5. It is what is left of [P8](2027-01-06-bug-P8-slow-disks-stopped-the-chain.md). No answer was wrong, and no write was lost.

**How it showed.** An independent tester of the core made syncs take about 500 ms on four of twelve real servers, twice for 60 s, under a light load. No server was faulty.
No new header came for up to 41 s. In three runs of three, 31 to 77 reads and writes failed at their timeout of 30 s. One of those runs was of 21a762c, so the lease is not the cause.
With 300 ms on four servers, requests failed at one onset of 13: five writes ended as `unknown`, and committed later. With 300 ms on three, none failed.

**The cause.** With four slow disks, every quorum of nine has one. The tester read three things from the headers and logs.

- The timeouts follow the median of the last 2f + 1 rounds (`consensus/timeouts.rs`). So the first slow rounds lengthen nothing and are lost, each at the price of several slow syncs.
- The next blocks were empty although writes waited. A leader waits 300 ms for earlier blocks to be certified (`window_wait` in `consensus/application.rs`), and that wait does not grow with the timeouts.
- Once the timeouts have grown, a round takes about 5 s, or ten syncs in a row. A header is served 3 to 8 s after its date, close to the 10 s that a client allows.

The simulation confirms the gap at the onset. With 500 ms on four servers no header came for 9 to 18 s, and then one came every 2 to 3 s. With 500 ms on three, no write took over 3 s.
We did not measure how much each of the three causes adds.

**A partial fix.** Traces of real servers showed that the first cause matters most. Four rounds of about 4 s each passed under a timeout of 1 s, and none of them became final.
Now, while each of the last two rounds took twice as long as the median allows, the next is allowed twice the shorter of them. That is at most six times what the median allows (`consensus/timeouts.rs`).
With fewer than seven servers the median moves as soon, so nothing changes.

**Why it is safe.** Only a timeout changed, and a server may give a round up at any moment. A quick quorum gives a faulty leader's round up on time, and a withheld block adds only a quarter of a timeout.
So faulty leaders cannot start the shortcut while the servers' timeouts are alike (reasoned). One quick round ends it, and its bound comes from the median, so it cannot feed on itself.

**The tests.** In `simulation: slowness::writes_finish_in_time_when_four_disks_of_twelve_turn_slow`, with syncs of 1.5 s, the slowest write took 50 s and now takes 22 s.
Two unit tests in `consensus/timeouts.rs` check how soon the timeouts grow, and what faulty leaders can make of that.

**Runs on real servers.** Syncs took about 500 ms on four of twelve, for 60 s, six times with each build and with the same seeds. The machine was busy, and the build with the fix was a debug build.

| | Before | After |
|---|--:|--:|
| Writes that reached their timeout of 30 s | 123 of 1,303 | 1 of 1,552 |
| Reads that did | 62 of 10,964 | 35 of 11,975 |
| The first gap between headers | 23 to 28 s | 12 to 19 s |
| The longest gap | 28 s | 23 s |

Reads vary too much between runs for that to show a gain. An earlier set of runs with the fix was worse than either column, with 64 writes and 121 reads timed out.
Its machine was so overloaded that the chain made only 1 to 5 blocks in the 6 s before any disk was slowed. `slow-disks` also had a read time out then. On the less busy machine it holds, as it did before.

**What it cost.** After two very slow rounds, each faulty leader that follows at once can waste 6 s, where it could waste 1 to 3 s. Those rounds then count in the median.
In a model of the timeouts with the faulty leaders placed at random, the peak among 12 servers rose from 2 s to 6 s, and it was over two rounds later. Among 31 it rose to 12 s, and was over 11 rounds later.

**What is left.** Reads still time out, and now and then a write does. A round takes about 5 s. A slow server's own round takes up to 10 s, so it is either lost or its header is too old for a client.
`writes_finish_in_time_when_four_disks_of_twelve_turn_slower_still` is expected to fail: with syncs of 2 s, a write takes 54 s. No test shows the reads.
The simulation needs slower disks than real servers do, probably because it charges only for syncs of the block log and the engine's journal. The lasting cure is fewer syncs in a row in each round.

**Wrong guesses.** Each of these had one run on real servers. Letting `window_wait` grow to a fifth of the timeout showed no gain: in a trace, the window stayed shut for over 4 s.
Raising the timeouts to 16 s after a single slow round left 24 reads timed out, since slow leaders' headers came 13 to 17 s after their dates. It would also let any outage lengthen the timeouts.

**Review.** An independent tester found no new bug, and compared real servers before and after this fix and K28's, on a busy machine. The figures are the slowest write after each fault.
With three neighbours of twelve killed it took up to 2.6 s, against 2.8 s before, in 19 runs each. After all twelve were killed and nine started again it took 7 to 11 s, against 11 to 21 s. The new build's timeouts never doubled in either case.
With two of seven killed at a round trip of 1.2 s it took 6 to 13 s, against 9 to 30 s.
Faulty leaders were tried only in a model of the timeouts, with 4 to 31 servers. They never started the shortcut, and the timeouts always came down again after two slow rounds.
The peak that they could make of those was higher than stated above: 15 s among 31, and 16 s among 12 whose honest rounds take 0.9 s, where it was 3 s and 7 s before the fix.
The test that lost its mark is otherwise unchanged, and the new expected failure fails for its reason, with a write of 54 s.

**Later.** [A write-ahead log](../2027-01-08-a-write-ahead-log-for-votes.md) cut a round to four syncs, and the simulation with syncs of 2 s now passes. One with syncs of 5 s is the expected failure, with a write of 75 s.
