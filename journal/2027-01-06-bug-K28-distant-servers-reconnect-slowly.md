# K28: distant servers reconnect slowly, and their strict reads time out

This bug is open, and breaks promise 5 at round trips of under about two seconds, where it should hold. No answer was wrong, and no write was lost.
An independent tester of the core found both parts, by delaying real packets between four servers. No fix was tried for either: they were found too late to test a change to the links or the timeouts well.

## Reconnecting

**How it showed.** At round trips of 1.7 s, a restarted server had all its peers after 14 to 73 s. At 300 ms that took 4 to 22 s. Once, at 0.9 to 1.8 s, a restored server lacked a peer that it needed for 116 s.
This is what is left of [K16](2027-01-06-bug-K16-distant-servers-never-connected-again.md).

**The cause.** A server gives way to a peer by failing each of its own dials at once (`host/peers/dials.rs`). But each such dial renews the engine's cooldown of 500 ms, in which it refuses the peer's call too.
So about one call in three gets in. Each takes two round trips, and the pause ends after 30 s at most, after which both ends dial again.

**The test.** `dials::tests::a_server_that_gives_way_accepts_every_call`, in the server's crate, is expected to fail. It runs the engine's own network in simulated time, where a server whose dials fail at once refuses 40 calls of 60.
One that does not dial refuses none. That confirms the cause, but does not measure the minutes: that network has no delays, and a port where nobody listens stands for the pause.

**What a fix would need.** During a pause the engine must not reserve the peer for a dial at all, or its cooldown must spare incoming calls. The test's stand-in for the pause would have to change with it.

## Strict reads

**How it showed.** With one of four servers away at round trips of about 1.7 s, `--strict` reads timed out: 7 in one run, and 3 in another. Their headers were 11 s old, where the limit is 10 s. None failed at 1.2 s or less.

**The cause is not confirmed.** The tester suspects that the absent leader's turn costs a lengthened timeout on top of slow rounds, which would make this a relative of [P15](2027-01-06-bug-P15-requests-time-out-when-four-disks-turn-slow.md).
The simulation did not reproduce it. At 1.7 s, with one server dead, deaf, restarted or further away, a strict read took up to 10.5 s, but its header was under 5 s old.
The simulation has no connections that come and go, so a server with only some of its peers, as in the first part, may be what it lacks.

It did show a second way for the same reads to fail. A server gives up a time reading after 2 s (`AGE_MAX` in `timekeeper.rs`), however slow the rounds are.
At round trips of 2 s it refused about nine strict readings in ten, with or without a server away. At 1.9 s it refused none. Ordinary readings have the same limit (read, not run).

**The test.** `simulation: slowness::there_are_strict_readings_at_round_trips_of_two_seconds` is expected to fail. It shows that second way. No test shows the old headers that the tester saw.

**What a fix would need.** The wait for stamps must grow with the round trips. The old headers must first be traced on real servers.
