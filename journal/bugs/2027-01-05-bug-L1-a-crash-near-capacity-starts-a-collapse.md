---
state: partly fixed
---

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

**The fix.** docs/overload.md has the rules. Clients earn their hedges, and spread 14 calls over their timeout. A server measures the queue on its link by its peers' stamps.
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

This client and this server were first run together in the review below. The draft that bore the pause of 6 s with no failure spaced out its readings sooner, and made a write's third call at 4 s. Each of those breaks a test of waits.

**What was left,** before [the second fix](#fewer-packets). The amplification is bounded, but it is not under one, and cannot be. A query must try all twelve servers, since only one may be in reach. Even one ignored packet for each is more than the 7 that an answered query takes.
So a crowd that goes wholly unanswered keeps full any links that it used to fill by about a quarter or more (*computed*). The benchmark is harsher than real visitors, since in a stall each query brings a new one.
In `near-capacity` the validators have links of their own, so no server notices its full link. TCP's own acknowledgements and repeats there take the nine from 75% to between 84 and 94% with no second call at all.

**The tests.** `known_issues: full_queues_do_not_make_new_clients` and `a_stall_of_six_seconds` were expected failures, and pass. `asking: however_an_overload_shows` and `spare_calls_are_earned` pin the schedule.
The server's part has `listener: while_the_link_is_full` and the tests in `throttle.rs` and `timekeeper/peers.rs`. `a_query_that_no_server_answers_takes_no_more_packets` shows what is left, as an expected failure.
The collapse itself takes 12 real servers and 100 s, and is not in `./check`.

**The cost.**
- A silent server costs a new client 5 s, not 0.3. One that is merely slow keeps its client for ten answers. The last of twelve servers is asked after 17 s, not 5.
- An overload of the servers' threads is borne less well. In the model of a crowd, 1.5 and 3 times the capacity leave 0.65 and 0.43 of it, not 0.87 and 0.61, and waits are still long 40 s later, at 0.6 of the capacity. They used to be normal after 8 to 15 s. The review below saw it recover after 3 to 6 minutes.
- Five tests that pinned those waits are now expected to fail, and all but that of an outage have a twin for what holds. A test of large pages now tries twelve orders of servers. Three tests of hedging now start with a client that has earned it. A write's third call comes at 3.2 s, not 2.4.
- A server whose peers are nearly all late or away admits only about ten new connections a second, whatever the reason. Validators' new connections for state sync are not exempt. The peak was not measured again.

**Wrong guesses.**
- We let a client stay with a server whose time reading proved that the chain stood still. We also gave up connecting before the kernel's first repeat, and put most calls into the last quarter of the timeout.
  The pause of 20 s collapsed with all three, in three runs, and the first two can fail a client that reaches only one server. None was kept.
- Turns of 2.5 s were too short for `near-capacity`, where a tenth of the replies through a full link take longer. It collapsed with both seeds.
- We let every failure to connect in the first 10 s bring the next call at once. The model of a crowd then recovered in about a minute, but real servers collapsed: that is the last column above.
- A gentler throttle seemed safer, since each dropped attempt is repeated. But the queue then stays full for too long, the chain stops, and nobody is answered.

**Review.** An independent tester ran a release build of 6bcb126 on six cores of a busy machine. These are all of its runs with limited links. No answer was wrong.

| Scenario | Result |
|---|---|
| Three killed; 1,200 packets a second | None of 54,282 queries failed. The p99 was 0.4 s |
| The same at 950 | None failed, and the p99 was 1.4 s. With the fix of f64375c on the servers, none failed, and it was 1.5 s |
| Four paused for 6 s | 21 failed, and the p99 was 15 s. Waits were normal 30 s after the pause |
| `near-capacity`, seed 308130 | **Collapse.** None failed while three were dead, with links 96% busy. From their return on 1,687 timed out. Why it began then was not traced |
| `near-capacity`, seed 864246 | **Collapse** after the kill, with 4,319 timeouts. Nine links were 95% busy even while no visitor could call a second server |

*A new bug, fixed in f64375c.* Round trips are counted in beats, which leave out the server's own stalls. So after a stall, distant peers' stamps seemed to have taken 10 ms, and their usual time then passed for a queue.
Four servers were 300 ms apart, on empty links. After one pause of 0.6 s, that server dropped three of four attempts to connect, for 18 s in one run and for all the remaining 36 s in two. On crowded cores it needed no pause.
The least round trip now includes the stall, and the same run drops none. The test is `a_stall_of_this_server_does_not_turn_distance_into_a_queue`.

*The model of a crowd does recover, but slowly.* These are the seconds until waits are normal, with servers that ignore surplus attempts to connect, as real ones do.

| After 30 s of | an outage | 1.5 times the capacity | 3 times |
|---|--:|--:|--:|
| The client as it is, at 0.6 of the capacity | 183 | 306 | 332 |
| The same at 0.5 | 43 | 86 | 89 |
| At 0.6, behind a proxy that closes surplus connections | 30 | 39 | 47 |
| At 0.6, without the two second calls that fix C6 | 66 | 71 | 78 |
| At 0.6, if the first 2 failures to connect bring the next call at once, and not only the first | 110 | over 160 | over 160 |
| The first 3 | 75 | 122 | 129 |
| The first 4 | 53 | 57 | 68 |

Meanwhile up to a fifth of the queries time out, nearly all of them new visitors'. Eleven of a query's 14 calls come after 10 s, so most handshakes go to old queries. A visitor of the model who has waited 8 s leaves,
and new ones ask its other queries. So a handshake buys one answer and not five, and the servers can then answer only 0.4 of their capacity. Visitors who stay have not recovered after 70 s either.
No change to the schedule was kept. Earlier calls are what collapsed real links above, and the second calls are the fix of C6. `at_half_of_the_capacity_the_crowd_that_an_outage_leaves` now pins a recovery.

*Real servers that lack processor time did about as badly before the fix.* Twelve shared one core, and were offered 900 queries a second, and 2,700 for 15 s. Each version ran once, and the load's own cores lagged too.
Of 104,661 queries, 34,484 failed at cbd37ef, and 32,059 with the fix. The former was normal after 55 s. The latter was still draining when the run ended after 60 s, at three calls for each query.
A steady 2,000 a second was too much for that core, and the fixed code answered about 450 of them. On two cores it bore 5,000 with no failure.
We judge the old bug worse: an ordinary crash started it, it stopped the chain, and it did not end.

*One server in reach.* Eleven addresses were silent or dropped every packet, and one real server's replies were delayed by 0.05 or 1.5 s. None of 288 new clients' lookups, scans, joins and strict reads failed, before or after the fix.
The slowest lookup took 18.4 s, not 5.8. So a server that needs over 3 s now fails some queries that it used to serve.

*The throttle, by reading.* Three faulty peers cannot start it. Eight of eleven must be late or give no stamp, or two of three among four servers, where one faulty and one slow peer are enough.
Peers that have just restarted give no stamp. So after a restart of most servers, a crowd can also keep out a validator's new connections for state sync. That was not run.

*The changed tests are sound.* `large_pages` must now finish in twelve orders, the three tests of hedging keep their assertions, and a write's schedule is still pinned exactly. The five new expected failures keep their limits.
But each stops at its first miss, so `an_overload_is_no_worse_for_hedging` no longer compares with unhedged clients or bounds the calls, and its twin's limits are up to 0.2 lower. The new test of an outage bounds the calls again.

Native clients now hang up with a reset, so the tests of cancelling in Python and Kotlin accept that as they do an orderly close.

## Fewer packets

We then recorded every packet at one server, in both kinds of collapse. The kernel's congestion control was BBR.

**`near-capacity` was overloaded by acknowledgements before any client retried.** On an idle link a reply leaves as one large packet, and gets one acknowledgement. Once round trips take some milliseconds, TCP sends its
two or three segments apart, and Linux acknowledges each of a young connection's segments at once. That was 2.8 acknowledgements for a query, not 1.15, and two thirds of the packets on the limited way to the server.
Repeated data was negligible. In the collapse that followed, only attempts to connect, acknowledgements and resets got through.

**A visit with TLS took 14 to 16 packets for its first query and its end.** Four were bare acknowledgements within the handshakes. The end of the TLS handshake went apart from the request.
And the reset that should have ended a connection came after TLS's farewell, which the server answered with a FIN, which drew a second reset.

**After a pause of 20 s, nine in ten of the packets that reach a server are attempts to connect.** The way there is this. Writes rise to 16 calls each. From 10 s on every header is too old, so each query brings a new visitor, who makes several handshakes.
The throttle then falls to its floor, and the validators lose too many packets to restart the chain.

**The fix.** The native client delays its acknowledgements from before it connects, sends the end of the TLS handshake with its first request, and ends with the reset alone. The server's listener delays its first acknowledgement.
A visit of one query takes 8 or 9 packets, and a query on a busy link gets 1.7 acknowledgements. The HTTP library cannot set an option before it connects, so the client now tries a host's addresses itself.
No format, schedule or limit changed. Only the reset works on systems other than Linux and Android, and **none of the client's part helps a browser.**

**The runs.** Twelve real servers ran on six cores of a busy machine, with the load of the runs above. No answer was wrong. Unless a row says otherwise, the binary was a release build that also had the experiment below, with clients that ignored it.

| Scenario | Before | With the fix |
|---|---|---|
| Three killed; 1,200 packets a second | not run again | None failed, and the p99 was 0.4 s. Links were 46% busy, not 55% |
| The same at 950 | not run again | None failed, and the p99 was 0.5 s |
| Four paused for 6 s | not run again | None failed, and the p99 was 6.3 s. Waits were normal 11 s after the pause |
| Four paused for 20 s | collapse | **collapse,** in every run below |
| `near-capacity`, seed 864246 | collapse, with 4,182 timeouts | None of 36,429 failed, and the slowest took 6 s. The nine links were 95% busy. A test build |
| `near-capacity`, seed 308130 | not run again | None of 35,314 failed, and the slowest took 4.1 s. They were 88% busy |
| `near-capacity`, seed 5171 | not run | None of 36,110 failed, and the slowest took 6.6 s. They were 97% busy. A test build of the fix alone |

Five more runs lacked processor time, so that the load itself was seconds late. They say only that the fix does not cure that. A pause of 6 s failed no query in one, and collapsed in another. At 950 packets none failed.
Those three ended with under 90% of the load answered. Pauses of 15 and 20 s collapsed.
A test build of the fix alone bore the pause of 6 s with no failure, and was normal 11 s after it. It then ran short of processor time too, with its links 40% busy, and ended under 90%.

**Tried, and not kept: holding requests through a stall.** A crowded server whose chain stood still sent the first byte of its reply at once, and the rest when the chain moved, at a limited pace. A client that got that byte
put off its next call until 14 s, and slowed down once f + 1 servers had sent it. That brought the stall down to between 1.1 and 1.6 calls for each query, from between 2.1 and 3.8. The pause of 20 s still collapsed in all six runs.

| Variant | After the pause |
|---|---|
| As described, but writes did not slow down | The chain did not restart |
| No throttle, and a server that wakes resets the connections that have waited for it | The same |
| With the throttle and that reset, and turns of 5 s for a held write | About 1,000 answers a second for 10 s, and then a collapse |
| Clients wait until their timeout, and replies leave at the pace at which the requests came | 400 and then 1,000 a second for 5 s each, and then a collapse |
| The same, with a gentler throttle and no repeated SYN | The chain did not restart. The load was up to 1 s late |
| Turns of 3 s for a held write, and replies leave only while the link's queue is short | 350 and then 1,100 a second for 5 s each, and then a collapse |

The eight servers that stayed up hold all 12,000 waiting visitors, and their links are nearly full when the chain moves. A little more makes the queue longer than TCP's timer, and most replies are then sent twice.
Time readings fail, the throttle closes, and each visitor that it turns away sends up to 28 SYNs. Holding would also have let a liar cost a new client 14 s, not 5.
A cure probably needs an unanswered query to cost fewer packets than the links carry for each, which here is 14, or else priority for the validators' packets.

**Not tried.** A server still does not notice a full link from its clients' connections. The throttle's two leads above are as they were, and so are the five tests of waits that are expected to fail.

**The tests.** `tls: a_visit_sends_only_its_hello_and_one_packet_with_its_request`, `sockets: acknowledgements_wait_for_data`, and one more assertion in `a_connection_inherits_its_options_from_the_listener`. Only the second was also run without the fix, and it then failed.
`a_query_that_no_server_answers_takes_no_more_packets` is still expected to fail.

**The cost.** One more system call for each write of the client. A proxy that writes a reply in small parts with Nagle's algorithm on can now delay a connection's first reply by 40 ms, as it already could the later ones.

## Review of fewer packets

**Review.** An independent tester ran a release build of 87787cc, on six cores that were set aside for it on a busy machine. The load was that of the runs above. These are all of its runs with limited links, and no answer was wrong.
A run lasted 60 s and had 54,282 queries, or 80 s and 74,286 if the pause was of 10 s or more. Kills came at 20 s and lasted 20 s, and pauses began at 18 s.

| Scenario | Failed queries; writes | Query p99, s | Slowest query, s | Verdict |
|---|---|--:|--:|---|
| Three killed; 1,200 packets a second | 0; 0 | 0.37 | 6.4 | held |
| | 0; 0 | 0.37 | 7.2 | held |
| | 0; 0 | 0.38 | 7.1 | held |
| The same at 950 | 0; 0 | 0.48 | 7.1 | held |
| | 0; 0 | 0.47 | 6.4 | held |
| | 0; 0 | 0.44 | 5.4 | held |
| Four paused for 6 s | 0; 0 | 5.5 | 11.2 | held |
| | 0; 0 | 5.5 | 11.1 | held |
| | 0; 0 | 6.3 | 12.8 | held |
| Four paused for 10 s | 52,473; 5,622 | never | never | **collapse** |
| Four paused for 15 s | 52,447; 6,012 | never | never | **collapse** |
| Four paused for 20 s | | | | void: the first block took 5 s, and the load missed its time to start. The last run below replaced it |
| | 52,762; 6,056 | never | never | **collapse** |
| | 52,558; 6,057 | never | never | **collapse** |
| | 52,529; 6,055 | never | never | **collapse** |
| `near-capacity`, seed 231020 | 0 of 35,701 | | 5.9 | held. The nine links were 94% busy |
| `near-capacity`, seed 653567 | 0 of 35,719 | | 5.7 | held. They were 92% busy |

So **a stall of 10 s is enough for the collapse,** where the README had named 20 s. That is the age at which clients refuse a header. Stalls between 6 and 10 s were not run.
In each collapse the links went from about 42% busy to full, and stayed so at 14 calls for each query. The load itself was at most 0.3 s late, as a mean over 5 s, so want of processor time was not the cause.

*A new bug, fixed in 9bd4679.* Each of a host's addresses had 300 ms, and all of them 1.9 s, so the eighth was never tried. A client whose only server had seven silent addresses before a good one timed out, where it had been answered in 1.7 s.
So did one with eight silent IPv6 addresses and one of IPv4. The turns now shrink with the number of addresses, to 100 ms at the least, and both are answered in 1.6 s or less. Addresses after the nineteenth still get no turn.
The test is `eight_silent_addresses_leave_time_for_the_ninth`, which failed before.
Another tester ran twelve lists of addresses again with real servers. The ten with a good address were answered within 1.7 s, and those of 4 and of 500 silent ones timed out on time.

*A further cost.* A TLS proxy that does not take X25519 asks for a second hello, and the kernel keeps that for 200 ms. A query on a new connection through one took 0.23 s, not 0.02. Troth's own servers take X25519.

*Nothing was lost or cut short.* Four real servers with TLS took writes and gave whole tables through an OpenSSL proxy, plain HTTP, and relays that split or cut the bytes. With 5% of one server's packets dropped, 30 visits and an import went through it, and a new mirror followed it.
A server that had lost its data caught up meanwhile. Every table equalled what had been written, up to 26,131 rows. IPv6 worked by name and by literal. Killing 200 clients at random moments left that server with 106 open files, from 104.
The client also builds and answers with its Linux options compiled out. It was not built for any other system.

*The tests.* The listener's assertion fails without the fix. But `a_visit_sends_only_its_hello` passed without the corking, since its relay can read two packets at once.
`only_the_end_of_a_tls_handshake_is_kept_for_the_next_write` now pins that, and fails without it.

## Tried, and not kept: a proof of the stall

**None of this is in the code.** It recovered from most long stalls, but it collapsed in its one run with a pause of 15 s, and it was not finished in time for a review.

**Where the packets go.** We counted them by kind, with four servers paused for 20 s. The twelve links carry 14,400 packets a second in all.

| Seconds since the pause began | Attempts to connect, a second | What else happens |
|---|--:|---|
| 8 | 900 | Writes make over 600 calls a second, and each call that is held takes a connection |
| 14 | 5,500 | All headers are too old, and the links are 97% busy |
| 20 | 10,400 | The woken servers answer all that their kernels accepted meanwhile. Servers send 14,000 data packets a second, and peers' packets are dropped |
| 30 and later | 31,000 | Nothing else matters. About one in eight of the peers' packets is dropped at a queue |

An attempt that a server ignores has already used its link. So no throttle can end the collapse, and the crowd must not form at all.

**The change** had three parts, each only at a validator that had lately accepted over ten connections a second. No format changed.
1. Once its newest header was 9.5 s old, it sent 2f + 1 stamps with each time reading, if it got them within a second. If all said that the newest header was too old, the client ended the query as `busy`, and kept its connection.
   Of those stamps f + 1 are honest, and the other servers cannot certify a header without them, so liars cannot forge that. Writes and later pages went on waiting.
2. Once its header was 2.5 s old, it took a hedged write but replied 429 at once, unless it knew the outcome.
3. After a pause of its own of over 8 s, it reset the connections that had waited for it.

**The runs.** These are all of them, with release builds on a very busy machine, and the load of the runs above. No answer was wrong. Six more runs were void, since a load process failed to start. Among those were a second run of each of the pauses of 15 and 20 s with the whole change.

| Build | Scenario | Result |
|---|---|---|
| Unchanged | Four paused for 20 s | **Collapse** in both runs |
| The throttle closes in a stall, and queries are held | The same | **Collapse** |
| Also part 3, and no repeated SYN | The same | **Collapse,** at 15,500 attempts a second |
| Parts 1 and 2, but a client leaves the server that sent the proof | The same | **Collapse** |
| All parts, but the stall counts from the arrival of the last header and not from its date | The same | **Collapse.** An old header that was certified after the pause ended the proofs too soon |
| Parts 1 and 2 by date, with a gentler throttle | The same | **Collapse.** The load was up to 8 s late |
| Parts 1 and 2, but a write's second call to a server is held | The same | **Collapse** |
| Parts 1 and 2, in a draft | The same | Answers resumed 10 s after the pause |
| All parts, in a draft | The same | Answers resumed 2 s after it |
| The whole change | The same | Answers resumed within 10 s in both runs. In the second, 15,980 of 64,213 queries and 736 of 6,273 writes failed |
| | Four paused for 15 s | **Collapse.** The load was 0.2 s late when the pause ended, and 1 s at the end |
| | Four paused for 10 s | It recovered. 4,313 of 54,282 queries failed, and no write |
| | Four paused for 6 s | None failed, and the p99 was 5.6 s |
| | Three killed; 1,200 packets a second | None failed, and the p99 was 0.4 s |
| | The same at 950 | None failed, and the p99 was 1.0 s |

The existing tests of the client, of the server's HTTP and time readings, and of overload passed unchanged. The simulations were not run.

**What it would cost.** A crowd's queries would fail from the tenth second of a stall, also on ample links, where many now wait and are answered. The proof needs 2f + 1 servers that answer truthfully, and a mirror sends none.

**The lead that is left.** The eight servers that stayed up still had links 80 to 100% full, since writes rose to 1,600 calls a second. Then the throttle closes below the crowd's usual rate of connections, and starts the collapse itself.
The same proof could make a write pause, as the proof of a backlog does. That was not tried.

**Wrong guesses.** We expected that a change at the server alone would do, and then that halving the attempts to connect would.

## After the fix of G27

[Servers now ignore retries before first calls](2027-01-09-bug-G27-an-overload-outlasts-its-cause.md). That cannot end this bug, since an ignored attempt has crossed the link already, and it was not run on narrow links.
A query that must find one honest server among twelve sends at least twelve packets, and an answered one takes four to nine. So only a weaker promise, or a router that drops the marked attempts first, would remove the feedback. The expected failure stays.
