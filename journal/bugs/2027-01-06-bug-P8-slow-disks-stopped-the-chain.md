---
state: fixed
---

# P8: slow disks stopped the chain

**How it showed.** No server was faulty, and there was almost no load. With a mean sync of 300 ms on 4 of 12 servers, or of 200 ms on all, no block was made in 40 s.
Links with a delay of 2 s did the same in the simulation.

**Cause.** A round's timeouts were constants, 750 ms and 1 s, and one round took 19 syncs on one server. So every round was given up before it could end.

**Fix.** The engine takes its timeouts only at its start, so it now runs on a clock that can be slowed (`runtime/stretch.rs`). That lengthens the timeouts for the leader, for the round, for a silent
leader, and for fetching a certificate or a block. `consensus/timeouts.rs` allows a round twice the median length of the last 2f + 1, at least the setting, and at most 600 times that.
A round that times out lasts as long as its timeout, so the timeouts grow by half or more for every f + 1 lost rounds. They shrink as soon as f + 1 of those rounds are quick.

**Why it is safe.** A timeout only decides when a server votes to give a round up, and the protocol allows that at any moment. No rule of voting and no format changed.
Any 2f + 1 rounds in a row have different leaders, so their median lies between the lengths of two honest leaders' rounds. Faulty leaders can neither keep the timeouts long nor hold them down.
A round that spans an outage is one sample, and counts as three timeouts at most.

**Tests.** The three of `simulation: slowness` fail without the fix. The unit tests in `consensus/timeouts.rs` give faulty leaders the rounds that suit them best.

**Cost.** While honest rounds are slow, a faulty leader's turn can cost twice as long as one of them. When they become quick again, up to f more turns can cost that much.
A chain that turns slow loses at least f + 1 rounds before its timeouts grow, or since P15 two if they are very slow. A restarted server begins with the shortest ones.

**Limits.** Only the chain's rounds set the engine's timeouts. A single server whose link is too slow to fetch a block in 2 s gained nothing while the others were quick, until [K22](2027-01-06-bug-K22-late-blocks-kept-a-validators-link-full.md).
Clock probes must still come back within 10 s, and a client refuses a header that is older than its `--max-age`.
Requests can still time out while the timeouts grow, which is [P15](2027-01-06-bug-P15-requests-time-out-when-four-disks-turn-slow.md).

**A design that was dropped.** Doubling while no block becomes final lets faulty leaders end each doubling with an empty block, and loses f + 1 rounds before every block on disks that stay slow.

**Review.** An independent review found that a round was taken to end when its block was notarised, although the engine stays in it until the block is certified. A faulty leader could propose late and date its block ahead,
and so make the next leader's round look slow too. In a model of ten servers, three such leaders lengthened the timeouts on every turn, fourfold in 100 rounds. A round now ends when the engine leaves it.
The test is `timeouts: a_faulty_leader_cannot_pass_a_part`. Outages, restarts and the arithmetic were read, with no finding, and the test that moved is unchanged.

**Runs on real servers.** The scenario `slow-disks` holds. With 300 ms on four servers, and with 200 ms on all, the chain made 12 blocks in 40 s on a busy machine, where it had made none.

## Leaders that withhold their blocks

**How it showed.** The same review read that a faulty leader can slow the next round, by keeping its block from the next leader. We thought that this mattered only among 3f + 1 servers, and that was wrong.
In the simulation three faulty leaders each kept their blocks from three honest servers, voted only in their own rounds, and answered fetches just in time.
Among 10 servers and among 12, rounds then took up to 10 s and more on quick links, and in three runs of four they were still growing after two minutes.

**Cause.** The block log fetches a block from one peer at a time, and prefers those that have answered before. The timeout of a fetch is twice a round's, and grows with it.
So a faulty peer could keep a server that the quorum needed waiting for two rounds, however long those were, and the median was no longer an honest leader's own time.

**Fix.** A server that lacks a block a quarter of a round's timeout after its notarization asks f of its voters at once, leaving out the leader (`consensus/hedge.rs`). If the leader is faulty, one of those is honest.
A withheld block then adds a quarter of a timeout and a round trip to one round. Twice that is only half a timeout and a constant, so the timeouts shrink again.

**Why it is safe.** A reply is used only if it is the very block that a quorum has voted for, which the log was fetching anyway. It is then checked like any other. No vote and no format changed.
The requests are those of the block log, so peers serve them one at a time and within its budget of bytes. Only one reply is decoded for each peer that was asked.

**Tests.** `slowness::three_leaders_of_ten_that_withhold_their_blocks_cannot_keep_the_timeouts_long`, and the same among twelve. Without the fix they made 0 to 9 blocks in their last 20 s, and with it 40 or more.

**Cost.** A server that is late with a block can be sent f further copies. If even the first of them takes over a quarter of a timeout, it asks for none for eight times as long, which spares slow links.
So by withholding large blocks, faulty leaders can still keep the timeouts at some multiple of the time that f copies take to arrive (reasoned). They cannot make them grow beyond that.
The request copies the library's private framing, an id and a tag. The version is pinned, and these tests fail if it changes.

**Designs that were dropped.** A lower quantile than the median does not help, since each faulty leader could spoil three rounds. Fetches with a fixed timeout would fail for ever on slow links.

**Review.** An independent tester read the parsing of replies, and found no panic and no way to get another block accepted. The library ignores a reply that comes late, so nobody is banned for one.
The rest after a slow reply has no bound: a process that is suspended during such a fetch asks no voters for eight times as long. Its block log fetches as before (read only).
