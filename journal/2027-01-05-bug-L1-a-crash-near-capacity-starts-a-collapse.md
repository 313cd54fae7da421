# L1: killing three servers near capacity starts a collapse (partly fixed)

**How it showed.** Twelve servers' links were limited in packets, and nine alone could carry the load. When three were killed, answers stopped within 10 s, and did not resume when the three were back.
Calls rose from 1 to between 9 and 12 for each query, and the chain stopped. An independent review of liveness reproduced it on one machine, and the check of the promises has it as `near-capacity`.

**The cause.** Lateness made more load, in four ways.
- Every new client had two free hedges, and a query called all 12 servers within 4.8 s. Each further call is a handshake.
- Most failures brought the next call at once, also those that every server gives in an overload.
- A server accepted every handshake while its threads were idle, and those crowded out the validators' own messages.
- Late stamps made each batch of time readings ask every peer, up to a hundred times a second.

**The fix of J1 had made it worse, and that of C9 had not.** We ran the first phases of `near-capacity` with equal seeds. The figure is packets, as a multiple of a quiet time's, while each visitor knows only one server and so cannot hedge.

| Seed | 663fb55 | After the fixes | The same with `--cached`, which sends no nonce in later queries |
|---|--:|--:|--:|
| 308130 | 1.02; 1.02 | 1.10; 1.09 | 1.02 |
| 864246 | 1.17 | 1.25 | not run |

The extra packets are acknowledgements. Probably the reading's 440 bytes take a reply past two segments, which TCP sends apart once a round trip takes some milliseconds. Readings also add the traffic between validators named above.
No reply there is over 4 KB, and C9 cuts off only those over 16 KB. The seed matters more than either, since it sets the links' limit: the collapse came before the kill with one of these seeds, and not with the other.

**The fix.** [docs/overload.md](../docs/overload.md#a-full-link) has the rules. Clients earn their hedges, and spread 14 calls over their timeout. A server measures the queue on its link by its peers' stamps.
It then takes fewer time readings, and has the kernel drop attempts to connect. No format changed, and nothing changed in what a client accepts.

**The runs.** Twelve real servers were offered 1,000 queries and 100 rows a second by visitors with TLS. Each server's packets waited in one queue of 200 ms. The fixed code was a test build.

| Scenario | Before | Earlier drafts | This client, with a draft of the spacing of readings | This server, with a client that retries sooner |
|---|---|---|---|---|
| Three killed; 1,200 packets a second | collapse | not run | not run | no failure |
| The same at 950 | not run | two collapses; two runs with no failure | no failure | no failure |
| Four paused for 6 s | not run | one collapse; one run with no failure | 341 failures, and a slow recovery | collapse |
| Four paused for 20 s | not run | four collapses | **collapse** | not run |
| `near-capacity`, seed 308130 | not run to its end | collapse | no failure | collapse |
| `near-capacity`, seed 864246 | collapse | collapse | not run | not run |

This client and this server were not run together. The draft that bore the pause of 6 s with no failure spaced out its readings sooner, and made a write's third call at 4 s. Each of those breaks a test of waits.

**What is left.** The amplification is bounded, but it is not under one, and cannot be. A query must try all twelve servers, since only one may be in reach. Even one ignored packet for each is more than the 7 that an answered query takes.
So a crowd that goes wholly unanswered keeps full any links that it used to fill by about a quarter or more (*computed*). The benchmark is harsher than real visitors, since in a stall each query brings a new one.
In `near-capacity` the validators have links of their own, so no server notices its full link. TCP's own acknowledgements and repeats there take the nine from 75% to between 84 and 94% with no second call at all.

**The tests.** `known_issues: full_queues_do_not_make_new_clients` and `a_stall_of_six_seconds` were expected failures, and pass. `asking: however_an_overload_shows` and `spare_calls_are_earned` pin the schedule.
The server's part has `listener: while_the_link_is_full` and the tests in `throttle.rs` and `timekeeper/peers.rs`. `a_query_that_no_server_answers_takes_no_more_packets` shows what is left, as an expected failure.
The collapse itself takes 12 real servers and 100 s, and is not in `./check`.

**The cost.**
- A silent server costs a new client 5 s, not 0.3. One that is merely slow keeps its client for ten answers. The last of twelve servers is asked after 17 s, not 5.
- An overload of the servers' threads is borne less well. In the model of a crowd, 1.5 and 3 times the capacity leave 0.65 and 0.43 of it, not 0.87 and 0.61, and waits are still long 40 s later, at 0.6 of the capacity. They used to be normal after 8 to 15 s, and we have not seen this model recover.
- Five tests that pinned those waits are now expected to fail, and all but that of an outage have a twin for what holds. A test of large pages now tries twelve orders of servers. Three tests of hedging now start with a client that has earned it. A write's third call comes at 3.2 s, not 2.4.
- A server whose peers are nearly all late or away admits only about ten new connections a second, whatever the reason. Validators' new connections for state sync are not exempt. The peak was not measured again.

**Wrong guesses.**
- We let a client stay with a server whose time reading proved that the chain stood still. We also gave up connecting before the kernel's first repeat, and put most calls into the last quarter of the timeout.
  The pause of 20 s collapsed with all three, in three runs, and the first two can fail a client that reaches only one server. None was kept.
- Turns of 2.5 s were too short for `near-capacity`, where a tenth of the replies through a full link take longer. It collapsed with both seeds.
- We let every failure to connect in the first 10 s bring the next call at once. The model of a crowd then recovered in about a minute, but real servers collapsed: that is the last column above.
- A gentler throttle seemed safer, since each dropped attempt is repeated. But the queue then stays full for too long, the chain stops, and nobody is answered.
