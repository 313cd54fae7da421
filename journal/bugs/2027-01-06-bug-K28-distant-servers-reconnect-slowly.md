---
state: partly fixed
---

# K28: distant servers reconnected slowly, and their strict reads time out

An independent tester of the core found both parts, by delaying real packets between four servers. No answer was wrong, and no write was lost.
Reconnecting is fixed. Two causes of failed strict reads are fixed too, but such reads still fail near two seconds, which breaks promise 5.

## Reconnecting (fixed)

**How it showed.** At round trips of 1.7 s, a restarted server had all its peers after 14 to 73 s. At 300 ms that took 4 to 22 s. Once, at 0.9 to 1.8 s, a restored server lacked a peer that it needed for 116 s.
This was what was left of [K16](2027-01-06-bug-K16-distant-servers-never-connected-again.md).

**The cause.** A server gave way to a peer by failing each of its own dials at once. But each such dial renewed the engine's cooldown of 500 ms, in which it refuses the peer's call too. So about one call in three got in.

**The fix.** During a pause the peer is in the engine's *secondary* set, whose members it accepts but never dials (`host/peers/dials.rs`). Moving between the sets ends no link, and the rest of the server sees one fixed set.
One call is now enough, so the pause is twice the refused attempt and a second, where it was eight times that attempt. No byte on the links changed.

**The tests.** `dials::tests::a_server_that_gives_way_accepts_every_call` runs the engine's own network in simulated time. It checks that calls are refused beside dials that fail at once, and that none is with the sets of a pause.
We also timed four real servers on a busy machine, with delayed packets, until all links were back. The figures include the fix of [K30](2027-01-06-bug-K30-a-distant-server-that-cannot-be-called-links-slowly.md).

| Fault | Round trip | Before | Now |
|---|---|---|---|
| One server restarts | None | 0.3 to 3.7 s in 56 runs | 0.5 to 3.9 s in 42 |
| | 0.3 s | 2.7 to 12 s in 33 | 1.5 to 3.4 s in 37 |
| | 1.7 s | 11 to 52 s in 12 | 7.8 to 11 s in 21 |
| All restart | None | 1.1 to 7.1 s in 55 | 1.1 to 4.1 s in 45 |
| A partition ends | None | 1.6 to 9.1 s in 15 | 0.6 to 1.9 s in 12 |
| | 1.6 s | 18 to 40 s in 8 | 11 to 13 s in 9 |

**The cost.** A close server that is refused now waits a second before it dials again, where it waited half a second to one.

## Strict reads (partly fixed)

**How it showed.** With one of four servers away at round trips of about 1.7 s, `--strict` reads timed out. Their answers were 11 s old, where the limit is 10 s. None failed at 1.2 s or less.

**The first cause, fixed.** A server gave up a time reading after 2 s, so in a simulation at round trips of 2 s it refused nine strict readings in ten.
It now waits a second longer than the longest round trip of its clock probes, but at least 2 s and at most 4 s (`timekeeper.rs`). One liar can make that 4 s, which delays only a reading that would have been refused.
The wait cannot make an answer wrong. A client adds all the time since it sent its nonce to the age, and the bound of a strict read holds for stamps that were made at any time after the nonce.
The tests are `there_are_strict_readings_at_round_trips_of_two_seconds` and `slow_peers_cannot_make_a_server_wait_long_for_a_reading`, in `simulation/slowness`.

**The second cause, fixed up to 1.8 s.** A stamp [covers new headers](../../docs/protocol.md) only if its signer asked 2f + 1 servers for their counts of time within the last 2 s.
Otherwise a client takes even a new header to be as old as that question, and so adds the read's whole wait. Servers asked once a second, which is too seldom at round trips of over a second.
They now ask five times a second while any peer is over 0.8 s away. That costs four more small messages a second to each peer, and their replies. The test is `strict_answers_are_recent_at_round_trips_of_under_two_seconds`, in which an answer counts as 12.6 s old without this.

**What is left.** Beyond 1.8 s no reply is recent when it comes. `strict_answers_are_recent_at_round_trips_of_two_seconds` shows that, and is expected to fail.
TCP's BBR congestion control has the same effect on shorter links, it seems: we saw it cut a link's window to four packets while messages waited. With one of four real servers away, this many strict reads failed:

| Round trip | Congestion control | Before | Now |
|---|---|---|---|
| 1.2 s | CUBIC | 0 of 126 | 0 of 120 |
| 1.2 s | BBR | Not run | 0 of 103 |
| 1.7 s | CUBIC | 1 of 88 | 0 of 93 |
| 1.7 s | BBR | 36 of 80 | 18 of 42 |
| 2.1 s | CUBIC, in two runs | 54 of 65 | 48 of 68 |
| 2.1 s | BBR | 60 of 60 | 33 of 33 |

So the two fixes gained little there. At 2.1 s with BBR, half or more of the ordinary reads failed too, before and after.
The longer wait showed at 2.6 s with CUBIC and all four up: 1 ordinary read of 38 failed, against 7 of 16 before. Every strict read failed there.
A strict answer can lack no write from before its nonce, so a client might count its age from then at most. That would change the client's rules, and was not tried.

**Wrong guesses.** We first blamed the absent leader's turn, and saw no old headers in the simulation. That measured the headers' dates, and left out what the stamps cover.

**Review.** An independent tester found no new bug in these changes but the narrow one in [K30's entry](2027-01-06-bug-K30-a-distant-server-that-cannot-be-called-links-slowly.md). On a busy machine, four real servers had ten spells of one-way filters, suspensions, restarts and changing delays.
At a round trip of 0.6 s, all links were back within 9 s of each. In another run the round trips reached 3 s, and one server at a time heard nothing. Of 227 answers in both runs, no strict one lacked a confirmed write, and no ordinary one lacked a write that was 10 s old. No server lied.
When each host name also had an address that dropped packets, a restarted server had its peers after 10 to 39 s, against 9 s to over 120 s before. When names were mended after a wrong address, it took 4 to 9 s.
The tests that lost their marks assert what they did before, and the new expected failure fails for its reason, with an age of 14.3 s.
