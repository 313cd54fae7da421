---
state: partly fixed
---

# L2: a slower server was left behind, and one crash then stopped every write

**How it showed.** An independent review of liveness held one of four servers to a fifth of a core. After 50 s of one member's import it was 34 s behind, and a client that reached only it timed out.
A quick server was then killed, and no write was confirmed for 118 s, since the quorum needed the slow one to execute its whole backlog. An independent check of the promises found the lag too (P3).

**Cause.** Every block could do the most work, and only the quickest quorum held leaders back. A server answered only from its own state.

## The fix

**Back-pressure** (`ordering/back_pressure.rs`). Validators already send each other the newest header that they have signed. While one that is in touch has over 2,000,000 work units left to execute,
each leader orders only its equal part of `limits.work_per_s`, and one member gets a seventh of that rate. A slow server cannot be told from a liar, so that rate is also the most that a liar can impose.
With f leaders proposing nothing, 1,575,000 units a second are left. The benchmark's rows were measured at 265 units each, so its peak needs 1,325,000, and its busiest member 180,000 of its 300,000 (*computed*).
We first went by the simulation's 216 units, and left too little room. We could show the peak under back-pressure only in the simulation. The review below ran it on real servers.

Voters count what each leader orders once the lag has lasted 3 s, and give no first vote to one that is 7,800,000 units over its part. They warn all their peers a second earlier.
Without that warning, a liar could claim to lag to the voters alone, and have honest leaders refused. None of this changes which blocks are valid, and a first vote may always be withheld, so safety is untouched.

**Forwarding** (`host/http/forwarding.rs`). A validator that is over a second behind passes a client's repeated call on to one peer that is not. It verifies the reply, since the client would blame it for a lie,
and adds its own time reading. The peer gets a first call, which it never passes on. At most 16 queries and 16 writes are under way, and only one at a time may read a reply of over 128 KiB.

**Slow disks** need a third part, since an idle chain leaves such a server behind too. In a simulation with syncs of 300 ms, a crash after three minutes stopped writes for 93 s.
The engine and the block log each synced for every round, and queued the rounds that they had not reached. The engine's mailbox now holds 8 messages and not 1,024, and beyond those the library keeps only the newest finalization.
`consensus/finalizations.rs` does the same in front of the log. Both only drop news that a later finalization implies, as a lossy link could. The wait fell to 10 s, and was 15 s with syncs of 600 ms.
We first blamed the log alone, and that fix by itself changed nothing. The small mailbox by itself left 40 s at 600 ms.

## Tests

- `simulation: back_pressure::a_crash_does_not_stop_writes_while_a_slower_server_works_off_an_import` was an expected failure. Its neighbours have eight greedy members, a leader that ignores the back-pressure, a slow disk, and three liars that claim to lag at the peak.
- `behind::as_the_only_server_in_reach_it_has_its_peers_answer` and `it_passes_on_no_lie_and_makes_one_call_for_each` run real processes. An older test there required such a client to wait. Its server now reaches no peer's port for clients, and it is otherwise unchanged.
- In the review's own script the slow server's lag stayed under 5 s, its client was answered, and a write was confirmed 1 s after the kill. A second run took 2 s. The machine was crowded, and the code from before the fix took 57 s on it.
- `slowest-server` held every promise in two runs. The three slow servers stayed under 9 s behind, and none of the 6,493 requests through a single server failed.

## Costs

- While any validator lags or claims to, an import runs at that validator's pace, or at about 3,000 rows a second if that is quicker. That includes a validator's replay after a start.
- A strict read through a lagging server takes a second longer. Forwarding added 34 MB to the least memory, and takes a 16th of the sockets for clients, up to 128.
- Peers have one new message. All servers should have the same `work_per_s`.

## What is left

A machine that cannot execute `work_per_s` still falls behind under a load that it cannot carry, and a crash then makes writes wait for it. `a_crash_does_not_stop_writes_beside_a_machine_below_the_least` is an expected failure.

No back-pressure can mend that while the peak must be carried beside a liar. Take two worlds in which clients offer the peak. In one, an honest server executes half of it. In the other, a faulty server is quick, but signs each header
just when that honest one would. The others see the same messages at the same times in both. They must carry the peak in the second, so they carry it in the first, and the slow server's backlog grows without limit.
If f others then crash, every certificate needs its signature. It can sign only a state that it has computed, or one that it has fetched, and the time for either grows with the rows.
So one of three things must give: the peak beside a liar, the rule that 2f + 1 servers have each computed a certified state, or a least machine. We state the least machine, and `work_per_s` moves it.
Writes are only late in that case, and finish once the server has caught up.

A stranger with many addresses can still crowd a lagging server's calls to its peers. Clients have no identity but their address, so no order of service can tell it from as many honest clients, and it can fill that server's link as well.

## A lying peer's cursors

A lagging server passed on any true page. So a lying peer could cut an answer into tiny pages in its turns, or give it a cursor in a useless order, which makes the rest dearer for every peer.
A client guards against both by second opinions, but here it sees only one server.

That server now gets them. A page that is cut short is passed on once f other peers have cut it in the same order and got at most twice as far, since one of those f + 1 is honest. A whole reply needs no second opinion,
and nor does a page that gets 256 KiB further in the order of the page before. If the peers run out first, the one that got furthest is asked again, and that may be a liar.
The first page of a long answer through a lagging server therefore costs f + 1 calls, one after another, and so does each honest page that gets nowhere. The test is `behind::it_passes_on_no_page_that_a_liar_has_cut_short`.

## Other ways

- A prototype held the chain to a fixed budget at all times. That slowed every import, cost costly leaders their rounds at once, and was too much for the review's slow server. Its budget was shared by all leaders, so faulty ones could use up half of it.
- A lagging server could sign any header that f + 1 others have signed, and so never hold up a certificate. But then f + 1 liars could forge a state, which now takes 2f + 1. We did not build it.
- A state sync in place of a replay exists already, but its time grows with the whole state, and it needs a chain that still makes certificates.

**Review.** An independent tester found two faults in the fix, and both are fixed.

- A voter counted the blocks that it replayed against their leaders, though nobody had been warned when those were ordered. In a simulation, two of seven servers came back after heavy writes, and a third crashed.
  The quicker of the two then refused honest leaders, and five writes took 30 s. A voter now counts no other leader's work while it is itself behind, and they take 4 s.
  A faulty leader is still refused, since f + 1 honest servers have signed the newest certificate. Test: `a_server_does_not_hold_the_blocks_that_it_replays_against_their_leaders`.
- A stranger with 700 connections from one address took nearly all of a lagging server's calls to its peers, and an honest client waited 1 to 10 s or timed out. Addresses now take turns, and it waits under 1 s.
  A stranger with many addresses can still crowd it out (*read*). Test: `one_address_that_floods_does_not_take_every_call`.

The review's script and `slowest-server` held. Four real servers carried 5,000 rows a second for 30 s with no failed write, both while one was dead (p99 0.4 s) and while one's disk hung, so that it lagged (p99 0.9 s).
Twelve, of which three lagged, carried a fifth of the peak with a fifth of `work_per_s` (p99 1.7 s). At that scale four servers refused writes beyond 1,020 rows a second.
A row cost 300 units there and not 265, so **the peak has only 2 to 5% of room** beside f leaders that propose nothing.
No way was found, by reading, to pass a stale or unverified reply through a lagging server.

The tests of forwarding fail without it or without its checks, and those of floods fail without the back-pressure or the warnings. But none of the simulations failed when voters refused nobody, so `nor_does_such_a_leader_with_forty_members` was added.
`gate::a_silence_outlasts_a_restart_after_which_nobody_shows_its_grounds` failed at 9 of 300 timings, so any change could have broken it. Its server had asked a dead peer for a block three times, at 2 s each,
and was killed before it had decided anything. The test now lets it catch up first. It passed at all 300 timings, and still fails if the decision is not kept.

**Review.** An independent tester of the second opinions read them for a way to pass on a liar's cursor, or to make calls without end, and found none beyond what is said above. Without them the new test fails: 1,218 bytes were passed on, of 17,486.
It then ran twelve real servers, of which one lagged and three delayed each forwarded call by 3.5 s. All eight answers of 2.4 MB came, in up to 21 s, with or without second opinions. Their mean rose from 6 s to 12 s.
A large page costs two calls, so three slow liars in a row could hold one first page for over 20 s, which is the default timeout (*computed*). That did not happen in these runs.

## Slow liars behind a lagging server

That lead was right, and the fault was wider. We ran twelve real servers, of which one lagged and was the only one in the client's reach. The first three peers that it asked were the liars, and the timeout was the default of 20 s.

| The liars | Before | After |
|---|---|---|
| stay silent for a small query | timed out | 12.1 s |
| begin a large reply to a small query after 3.8 s, and never end it | timed out | 12.2 s |
| drop a write's call after 3.9 s | `unknown` | a receipt after 12.0 s |
| delay each call for an answer of several pages by 3.6 s | 16.9 s, three times in a row | 11.3 s, and then 0.5 s |

**The cause** had three parts.
- A reply of over 128 KiB was dropped and asked for again, once there was room for it. Any liar could claim such a reply, and so have its 4 s twice.
- After a peer had failed, the server answered from its own old state, and the client paused for up to 2 s before it called again. For a write the server also waited out its 8 s for a receipt.
- A peer that was slow but answered kept all its turns. While it trickled a large reply, all other clients' large replies waited.

**The fix.** A large reply now waits unread for its turn, so a peer has one call and 4 s in all. After a failure that took a second or more, the server asks the next peer itself, up to f times.
A quick failure still ends the call, so a query that every peer refuses is not multiplied. After a query a peer rests for eight times as long as it took, if others can be asked.
Every reply is checked as before, so none of this can change an answer.

**The tests,** in `behind`, are `a_peer_has_only_one_call_for_a_large_reply`, `a_silent_peer_costs_the_client_no_further_call` and `a_slow_peer_loses_its_next_turns`. Each failed before the fix.
They count calls among four servers. The runs with twelve were not kept as tests, since a busy machine could use up the 8 s that they have to spare.

**The cost.** An honest peer must now prove and send a large page within 4 s, where it had 4 s to begin and 4 s more to send it again. Quick peers get more of the queries.
If all peers are silent, one call of a client leads to f + 1 calls in a row, but there are still at most 32 at a time.

**What is not covered.** The 12 s need most of the default timeout, so a client that reaches this server only after many silent ones may lack them. That wait is among the costs of L1's fix.
Liars can also still hold the one turn for large replies when their rests end. With four clients asking at once, 9 of 219 answers then took 4 to 11.4 s, and the rest under 1 s. Larger crowds were not tried.

**Review.** An independent tester read this change, and found no way to pass on an unchecked reply or to make calls without end. `slowest-server` held once among four real servers, of which three lagged. The slow liars were not run again.
