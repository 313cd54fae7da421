---
state: partly fixed
---

# K22: late blocks kept a validator's link full

**How it showed.** An independent tester of the core killed a validator for a minute. Its downlink of 4 Mbit/s was twice what it needed. After its restart the link was full for minutes, and the server fell further behind.
The same tester's round trips of 2 s kept a restarted server from fetching any block (K16).

**The cause.** The block log asks for 32 blocks at once, asks another peer for each after `timing.fetch_timeout_ms`, and ignores a late reply. Late replies still cross the link, so once its queue was over 2 s long, the repeats kept it so.
The timeout grew only with the chain's rounds (P8). Those were quick, and a server that is catching up does not time them anyway.

**The fix.** `consensus/fetch_times.rs` times every reply, late or not. A fetch is allowed twice the (f + 1)th longest of the peers' latest times, or what the rounds give it if that is more.
A peer's time is replaced by that of its next block, and is forgotten after four times as long and 2f + 2 default timeouts. A reply counts as four timeouts at most, since the process may have been suspended.

**Why it is safe.** The timeout only decides when another peer is asked. No vote, no format and no timeout of a round changed.
The (f + 1)th longest time is at most what an honest peer took lately, so faulty peers can neither raise the timeout nor keep it long. Their quick replies do not lower it while f + 1 honest peers are slow.

**The tests.** `slowness::a_server_on_a_modest_link_catches_up_after_an_absence` and `slowness::a_restarted_server_catches_up_over_round_trips_of_over_two_seconds` fail without the fix. In the first, the server then executed no block in a minute.
The unit tests in `fetch_times.rs` give faulty peers the times that suit them best.
Both of the tester's cases held on real servers. At 4 Mbit/s the server was level a minute after its restart, and with round trips of 2 s it was ready after 20 s.

**What is left.** In a simulation of four servers, with 200 KB of writes a second through one of them, a server on 650 KB/s made up most of its absence and voted again. But its link then stayed full, it stayed about 20 s behind, and it lost its rounds as leader.
Its gossip came too late to be of use, and it fetched 2.6 times the bytes of the new blocks besides. We suppose that the engine and the block log each ask for them, but did not trace that. On 800 KB/s it drew level.
`slowness::a_server_whose_link_carries_three_times_the_writes_draws_level` is expected to fail.

**The cost.** While honest replies are slow, a request that goes to a dead or faulty peer waits twice as long as they take. Some blocks still travel twice, above all before the first late replies have come.

**Limits.** A server that catches up also receives gossip, so its link needs room for the chain's bytes twice over, and then some. In the simulation, with 200 KB of transactions a second, it gained on the chain at 650 KB/s and only held its distance at 500.
Unless it replays at twice the chain's pace, it turns to a state sync after a while (K6). The 32 requests are not paced, so a link that needs many seconds for one block gets many repeats before the timeout has grown (reasoned).

**Designs that were dropped.** With a limit on the requests in flight, the library would serve new requests before repeated ones, and could starve the very block that is needed next.
Passing a late reply off as the reply to the repeat would let a liar get an honest peer banned. Growing the timeout whenever it expires would let silent peers, or a partition, keep it long.

**Review.** An independent tester read the fix for ways in which faulty peers could raise the timeout or keep it long, and found none. Only a reply to a request that was sent to that very peer is timed, and only once.
With f faulty peers that answer slowly, the timeout does follow the slowest honest peer. After a suspension it can be eight times as long for up to 48 s among twelve servers (computed). The tester ran no liar against the fetches.
