---
state: fixed
---

# K24: the timeouts swung between two distant sites

**How it showed.** An independent tester of [the lease](2027-01-05-bug-K3-restored-servers-voted-twice.md#the-lease) put two real servers a round trip of 1 s or 1.6 s apart. They made no block in 80 s, and each kept logging that its timeouts grew to the same length.
At 0.6 s they made three blocks a second. A build from before the lease halted too.

**The cause.** A round is allowed twice the median of the last 2f + 1. With f = 0 that was the last round alone. Two distant servers are out of step by the delay between them, so each sees a long round and a very short one in turn.
The short one put the timeout back to its least, just before each round that needed more.

**The fix.** If f is 0, the longer of the last two rounds counts. A timeout only decides when a server gives a round up, which is safe at any moment. Networks of four or more are unchanged.

**The test.** `the_chain_moves_between_two_distant_servers` fails without the fix. The real servers now make 1.9 blocks a second at 1 s, and 1.1 at 1.6 s.

**What it cost.** Among up to three servers, one slow round lengthens the timeouts of the next two, and not only of the next.

**What is left.** Four servers in two sites that lead in turn have the same swing, since the median of three rounds is short whenever the next is long. At a round trip of 0.8 s writes took 2 s. At 1.2 s and 2.4 s the chain moved in bursts, writes took 8 to 16 s, and some timed out.
`it_keeps_its_pace_between_two_distant_pairs` is expected to fail. The (f + 1)th longest of the last 2f + 2 rounds should cure that, and faulty leaders could not move it either.
It was not tried: the timeouts would shrink one round later than `faulty_leaders_cannot_keep_the_timeouts_long` demands, and they would change in every network.

**Wrong guess.** The lease was suspected first.

**Review.** An independent tester looked for a way to keep the timeouts long. From four servers on the count of rounds is unchanged, and below that no server may be faulty.
Two real servers regained their full pace within 20 s after each of three wrong clocks, a pause of 20 s, and syncs that had raised the timeout to 19 s.
