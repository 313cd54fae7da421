# P15: requests time out when four disks of twelve turn slow

This bug is open, and breaks promise 5. It is what is left of [P8](2027-01-06-bug-P8-slow-disks-stopped-the-chain.md). No answer was wrong, and no write was lost.

**How it showed.** An independent tester of the core made syncs take about 500 ms on four of twelve real servers, twice for 60 s, under a light load. No server was faulty.
No new header came for up to 41 s. In three runs of three, 31 to 77 reads and writes failed at their timeout of 30 s. One of those runs was of 21a762c, so the lease is not the cause.
With 300 ms on four servers, requests failed at one onset of 13: five writes ended as `unknown`, and committed later. With 300 ms on three, none failed.

**The cause.** With four slow disks, every quorum of nine has one. The tester read three things from the headers and logs.

- The timeouts follow the median of the last 2f + 1 rounds (`consensus/timeouts.rs`). So the first slow rounds lengthen nothing and are lost, each at the price of several slow syncs.
- The next blocks were empty although writes waited. A leader waits 300 ms for earlier blocks to be certified (`window_wait` in `consensus/application.rs`), and that wait does not grow with the timeouts.
- Once the timeouts have grown, a round takes about 5 s, or ten syncs in a row. A header is served 3 to 8 s after its date, close to the 10 s that a client allows.

The simulation confirms the gap at the onset. With 500 ms on four servers no header came for 9 to 18 s, and then one came every 2 to 3 s. With 500 ms on three, no write took over 3 s.
We did not measure how much each of the three causes adds.

**The test.** `simulation: slowness::writes_finish_in_time_when_four_disks_of_twelve_turn_slow` is expected to fail. With syncs of 1.5 s, a write takes 50 s. The same test with three slow disks passes.
It needs slower disks than real servers do: up to 1 s, no simulated write took over 25 s. The likely reason is that the simulation charges only for syncs of the block log and the engine's journal, and a fixed time for each.

**What a fix would need.** The timeouts must grow sooner without letting f faulty leaders lengthen them, and the leader's wait must grow with them. The lasting cure is fewer syncs in a row in each round.
No fix was tried. These are changes to voting and saving, and the bug was found too late to test one well.
