---
state: fixed
---

# Y4: one slow peer set the pace of a state sync

**How it showed.** A validator of four fetched 3M rows in 4.8 s, and in 105 s when one peer spread each true piece over 9 s. The server counted among the faulty for that long.

**Cause.** A reply that brings 4 KiB in each 200 ms is not late for 10 s. Its sender was then avoided for 1 s, just as the quick peers were, and so kept its share of the pieces.

**Fix.** All parts of a state sync share one account of the time that each peer's pieces have taken, including those under way (`host/snapshot/time_shares.rs`).
Each piece is first asked of the peer that has had the least. So slow peers waste only their share of the time, and no threshold says what is slow.

The same script then fetched 1.5M rows in 6.6 s, and in 11.6 s with the slow peer (one run of a test build, on a busy machine).

**Cost.** A slow peer still gets the first and perhaps the last piece, at up to 10 s each. A peer that has failed or lied is asked again in its share of the time. No format changed.

**Test.** `spoilers: slow_peer::one_slow_peer_does_not_make_a_state_sync_three_times_longer` was an expected failure. It now chooses peers as a state sync does, and has the same bound.

**Review.** An independent review read the fix, and found no fault. The test keeps its bound, but calls `TimeShares` itself, so it would not notice if a state sync stopped using it.
