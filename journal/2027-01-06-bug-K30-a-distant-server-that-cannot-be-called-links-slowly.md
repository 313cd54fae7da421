# K30: a distant server that could not be called linked slowly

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

**Not measured.** A relay that accepts connections and then says nothing still gets a pause of 3 s after each call of 5 s. Only the shorter wait helps a server behind one.
