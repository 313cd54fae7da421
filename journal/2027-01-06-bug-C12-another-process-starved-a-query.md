# C12: another process with the same home starved a slow query

**How it showed.** An independent tester of the clients ran a query whose reply takes a second, beside a script that asked five small ones a second. Both used the default home.
The slow one was refused as overtaken by all twelve servers, and timed out in three runs of three.

**The cause.** A reply may be no older than the newest header in the home. An overtaken request makes later ones wait for it, but only those of its own process knew of that.

**The fix.** The turn is now part of what a home stores, which every step of a request reads and writes under one lock. So it also holds among tabs and Node processes. It goes by the wall clock, since processes share no other.

**The test.** `overlapping: a_slow_request_is_not_starved_by_other_processes`.

**The cost.** Other processes now wait for an overtaken request, for at most twice what its call took and half of their own timeout. They also do if its process has been killed. Each turn writes the home twice.

**Wrong guesses.** Holding a reply only to the header that was the newest when it was asked for would need no turns. But the third promise says "no older than the newest header that client has seen".

**Review.** An independent tester reran the case on twelve servers, and the slow query finished in 3 runs of 3, and in 8 of 8 beside three liars. In Node it finished beside 20 quick queries in four processes, none of which waited 3 s.
Killing the process that had the turn cost the others 2.3 s at most. The query still starves if the processes' wall clocks are far apart, as they could be if two machines share a home. The test fails if the stored turn is ignored.
