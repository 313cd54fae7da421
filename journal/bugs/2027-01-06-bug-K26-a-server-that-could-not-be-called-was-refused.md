---
state: fixed
---

# K26: a server that could not be called had its own calls refused

**How it showed.** An independent tester of [K16](2027-01-06-bug-K16-distant-servers-never-connected-again.md) had one server's port for peers drop packets. After a minute that server had one of its three peers, although it could call all of them.

**The cause.** The engine refuses a peer's call while it dials that peer itself. A call to such a port lasts until its timeout, and the next began within 50 ms. So the peers were nearly always dialling, and a call got through only by luck.
A relay that accepts a connection and then says nothing had the same effect.

**The fix.** After a call that was met with silence for 3 s or more, a server does not dial that peer for 3 s (`host/peers/dials.rs`). It accepts the peer's calls meanwhile.

**The tests.** `distance::peers_leave_time_for_the_calls_of_a_server_that_never_answers_theirs` counts the peers' calls, and fails without the fix. A unit test in `dials.rs` covers the pause itself.
`distance::a_server_whose_port_drops_packets_reaches_its_peers` stages the first case, but can pass by luck without the fix.
We also started such a server four times in a row, and waited each time for all three links. That took 17 and 39 s in all with the fix. Without it, it took up to 130 or 173 s in three runs, and a fourth run gave up.

**The cost.** When a partition heals, both ends may be in a pause, so a link can return up to 3 s later.

**Wrong guesses.** The first test only waited for the links. It passed without the fix in three runs of four, since luck is enough within two minutes.

**Review.** An independent tester had a firewall drop the packets for one real server's port, among four. With no delay it had all its peers after 1 to 21 s, in 24 starts.
After six partitions into two pairs, all links were back in 5 to 6 s with no delay, 9 to 22 s at a round trip of 0.8 s, and 19 to 29 s at 1.6 s. Every promise held.
The fault partly remained between distant servers, until the fix of [K30](2027-01-06-bug-K30-a-distant-server-that-cannot-be-called-links-slowly.md).
