---
state: fixed
---

# C12: another process with the same home starved a slow query

**How it showed.** An independent tester of the clients ran a query whose reply takes a second, beside a script that asked five small ones a second. Both used the default home.
The slow one was refused as overtaken by all twelve servers, and timed out in three runs of three.

**The cause.** A reply may be no older than the newest header in the home. An overtaken request makes later ones wait for it, but only those of its own process knew of that.

**The fix.** The turn is now part of what a home stores, which every step of a request reads and writes under one lock. So it also holds among tabs and Node processes. It goes by the wall clock, since processes share no other.

**The test.** `overlapping: a_slow_request_is_not_starved_by_other_processes`.

**The cost.** Other processes now wait for an overtaken request, for at most twice what its call took and half of their own timeout. They also do if its process has been killed. Each turn writes the home twice.

**Wrong guesses.** Holding a reply only to the header that was the newest when it was asked for would need no turns. But the third promise says "no older than the newest header that client has seen".

**Review.** An independent tester reran the case on twelve servers, and the slow query finished in 3 runs of 3, and in 8 of 8 beside three liars. In Node it finished beside 20 quick queries in four processes, none of which waited 3 s.
Killing the process that had the turn cost the others 2.3 s at most. The query still starved if the processes' wall clocks were far apart, as they could be if two machines share a home. The test fails if the stored turn is ignored.

**The second fix: wall clocks that differ.** A process ignored a turn that, by its own clock, had not begun or was over. In a model with clocks a day apart, a query of 0.6 s ended only when the quick ones stopped.
A request that is overtaken a second time now *insists*. All others then wait for it, whatever their wall clocks say, and each client times that turn by its own steady clock from when it first sees it.
The turn decides only when a call is made, and never which reply is accepted, so no answer can be wrong by it.

The test is `nor_is_it_starved_if_their_wall_clocks_differ`, with six offsets from 0.4 s to a day. It was not run on two machines.

That has two costs. Among such clocks the slow request loses one more call. And nobody can tell how old an insistent turn is, so if its process dies, the next request waits for it however much later it comes.
That wait is at most twice the dead call and half of the request's timeout, and it removes the turn: see `a_turn_that_was_left_behind_holds_back_at_most_one_request`.
Our first design timed every turn in this way. But a long answer that ends often drops a second opinion, which may have a first turn, and the next command would then have waited.

**Review.** An independent tester of the second fix ran real processes on one home, with the quick ones' wall clocks 3 s or 30 s ahead or behind. A query of 0.8 s timed out in 8 runs of 8 before that fix.
With it all 8 finished in about 2.5 s, and no quick query failed or took a second.
