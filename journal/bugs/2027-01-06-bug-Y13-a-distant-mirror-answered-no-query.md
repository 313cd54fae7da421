---
state: fixed
---

# Y13: a distant mirror was ready, and answered no query

**How it showed.** An independent tester of the core delayed real packets between machines. With round trips of 900 ms a mirror of a mirror refused every query with `could not get enough others to tell it the time`. At 1,200 ms a mirror of a server did too.

**The cause.** Every query needs a time reading (J1). A mirror gave up on one after 2 s, but it takes the sum of the round trips through every mirror on the way, and from the voter to its peers.

**The fix.** A mirror waits 8 s. So that silent upstreams do not tie up four times as many calls, its pause between batches grows with the number that still wait.

**The test.** `mirrors::a_mirror_whose_readings_take_seconds_answers`.

**The cost.** A mirror whose upstreams are all silent says so after 8 s, not 2. A client turns to another server by its own schedule meanwhile. A chain of mirrors whose round trips add up to more than the client's patience still cannot answer.

**Review.** An independent tester reran the first case once, with four real servers, a mirror, and a mirror of that mirror. At round trips of 900 and 1,200 ms, none of the 767 requests of clients that reach only one machine failed.
