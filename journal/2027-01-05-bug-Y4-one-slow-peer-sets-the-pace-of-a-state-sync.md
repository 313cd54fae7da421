# Y4: one slow peer sets the pace of a state sync (open)

**How it shows.** A validator of four fetched 3M rows in 4.8 s, and in 105 s when one peer spread each true piece over 9 s. The sync does end, but the server counts among the faulty for that long.

**The cause.** A reply that brings 4 KiB in each 200 ms is not late for 10 s. Its sender is then avoided for 1 s, just as the quick peers are, and so keeps its share of the pieces.

**What was tried.** No fix was. A sync could note each peer's bytes a second, and draw one that is far slower than the best only when the others fail.

**The test.** `spoilers: slow_peer::one_slow_peer_does_not_make_a_state_sync_three_times_longer` is an expected failure. It asks for pieces through the real client as a sync does, in simulated time.
A fix in the server's own loop, and not in the client's choice of servers, would have to move it there.
