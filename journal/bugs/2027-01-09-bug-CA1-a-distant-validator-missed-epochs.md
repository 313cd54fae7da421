---
state: fixed
---

# CA1: a distant validator never learnt of an epoch

**Found by** an independent test with delayed links.

**How it showed.** At a round trip of 1.2 s, a validator that had missed a boundary stayed in the old epoch for good.

**Cause.** Each request for proofs had a fixed 2 s, on a new connection.

**Fix.** That wait, and the one for addresses, double up to three times while over f validators are too slow for it. Gossip, which carries proofs too, calls each address at its own pace and gives it 30 s.

**Test.** `roster::tests::peers_that_take_three_seconds_to_reply_are_heard_in_the_end`.

**Cost.** While over f validators are silent, `troth cluster export` takes up to two minutes to give up.
