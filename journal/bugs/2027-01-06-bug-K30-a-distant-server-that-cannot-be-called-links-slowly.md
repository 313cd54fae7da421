---
state: partly fixed
---

# K30: a distant server that could not be called linked slowly (partly fixed)

**How it showed.** An independent tester of [K26](2027-01-06-bug-K26-a-server-that-could-not-be-called-was-refused.md) had a firewall drop the packets for one real server's port for peers, among four, and restarted that server.
At a round trip of 0.2 s it had all its peers after 11 to 60 s. At 0.6 s it still lacked one after 100 s in 1 start of 3, and at 1.2 s in 7 of 13.
Nothing was lost. But while the server lacks peers it may count among the f.

**The cause.** The peer took calls only in its pauses, which were 3 s of every 6, so many calls were still refused. After each refusal, [K16's fix](2027-01-06-bug-K16-distant-servers-never-connected-again.md) made the later server
in the committee wait eight times as long as the attempt took, so that it could be called. At 1.2 s that was about 20 s, and the call never came.

**The fix.** After a dial that got no TCP connection in 3 s, the engine does not dial that peer until its port answers, or for 30 s at most. It accepts every call meanwhile.
The server tries the port with connections of its own, which it closes at once and of which the engine knows nothing (`host/peers/dials.rs`). So the long pause does not delay the end of a partition.
The wait after a refusal is also shorter, since the fix of [K28](2027-01-06-bug-K28-distant-servers-reconnect-slowly.md).

**The tests.** `a_peer_that_gave_no_connection_is_not_dialled_until_its_port_answers` covers the pause. `a_distant_server_that_was_refused_calls_again_by_the_peers_next_pause` was expected to fail, and now passes.
Neither uses real links, so we repeated the tester's case with four real servers:

| Round trip | All peers after, before the fix | With it |
|---|---|---|
| None | 1 to 17 s in 19 starts | 0.3 to 1.9 s in 19 |
| 1.2 s | 113 s in 1 start, and not within 120 s in 3 | 3.9 to 5.4 s in 16 |

**The cost.** After a partition a link needs one more round trip, for the connection that finds the port open. Links still return sooner than they did, as K28's entry shows.

**Review.** An independent tester blocked every port for peers among four real servers, so that both ends of each link paused, and then opened each link in one direction only.
With no delay all links were back within 7 s, in 16 runs. At a round trip of 1.2 s they were back within 8 s, in 4 runs, if the closed direction dropped packets.

**What is left.** The long pause follows only a dial whose TCP connection timed out. The tester restarted the last server of the committee behind two other kinds of closed port:

| Its port | Round trip | Before the fix | With it |
|---|---|---|---|
| Resets each connection | 1.2 and 1.4 s | All peers after 38 s or more, and not within 70 s in 4 starts of 6 | After 28 s or more, and not within 70 s in 2 of 7 |
| Accepts it and says nothing, like a stuck relay | 0.6 s | Two peers of three after 90 s, in 3 starts | All after 7 to 27 s, in 10 |
| | 1.0 s, in one start of 400 s | One peer, after 123 s | All after 46 s |
| | 1.2 s, likewise | Two peers, after 202 s | None |
| | 1.4 s, likewise | Two peers, after 116 and 262 s | Two, after 382 s |

So behind a silent relay a distant server may never link, and near 1.2 s the fix seems to have made that worse. The first server of the committee, which never gives way, needed 9 s there.
By reading, a peer takes calls for 3 s in every 9, and the refused server now also calls about every 9 s, so the two can stay out of step. After a reset the peer does not pause at all.
Random pauses, or a longer one after a silent handshake, might cure it. Neither was tried. The fix stays, since ports that drop packets and plain restarts are far more common.
`the_pause_after_a_silent_relay_spans_a_distant_peers_next_call` is expected to fail. It shows the short pause, and not the real links.
