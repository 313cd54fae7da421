---
state: fixed
---

# Y1: a burst of requests for one block killed servers

**How it showed.** A faulty validator asked each peer 64 times for one block of 3.9 MB. Beside ordinary writes, all three honest servers of 512 MB were killed.

**The cause.** Only replies were charged to a peer's budget, so a whole burst was let in. The block log then read, decoded and encoded up to 32 copies at once.

**The fix.** A peer's next request is let in only when its last has been answered, and its budget is checked then. A request that waits for over a second is dropped, as before.
The prototype took any message to the peer for the answer, even a request of our own, and missed a reply that the channel's quota refused.

**The test.** `links::reply_budget: a_burst_of_requests_is_not_let_in_all_at_once`. Under real caps, the same attack now leaves the servers at 227 MB or less, and writes go on.

**The cost.** A peer reads the blocks of one replay one after another. On a slow disk the end of a burst may be dropped, and asked for again. We did not measure that.

**Review.** An independent review saw the test fail without the fix, with 64 blocks being read. It also found, by reading, that an unanswered request lost its turn after a second.
So while the block log was stalled, as by a slow disk, each faulty peer got one more request in every second, and the log then read them all at once. The library answers every request that it can decode,
so a turn now lasts 30 s, and it ends at once if the peer has gone. `requests_do_not_pile_up_while_the_block_log_is_stalled` covers that.

A second review read the 30-second turn against the library, which answers with an error when it lacks a block or its queue is full. Only a peer's own malformed message holds its turn for that long.
A faulty peer can end its turn early by disconnecting while this server sends to it, so during a stall it may get one more request in for each new connection. That was read, and not tried.
