---
area: consensus
summary: Consensus orders transactions and never waits for execution; headers are signed afterwards
replaces: speculative-states.md, previews.md
---

# Order first, then execute

This design [won a comparison on twelve machines](2027-01-05-ordering-first-won-on-twelve-machines.md) against the earlier one, which is commit `a431065`.

## The problem

A block used to be executed before its final vote. So one slow leader, or a slow spell, lost a round together with its execution, and
writes failed while cores were idle. Previews, early previews, a tree of speculative states and three rules for sizing blocks all existed
to hide that. [The simulation](2027-01-05-the-simulation-charges-for-execution.md) lost 10-18% of writes at 5,000 rows a second and
100 µs a row, and its storms found that a block which outlasts a round can stop the chain for good.

## The design

| Rule | Where |
|---|---|
| A block has no state root. Its head has the leader's allowance of work, and the heights of the last two blocks that held transactions | `consensus/block.rs` |
| A vote checks the time, those two heights, the least work and the signatures. It reads no state | `ordering/validity.rs` |
| The window: a block with transactions gets no vote until the older of those heights is certified. An empty block never waits | `ordering.rs` |
| A leader waits up to 300 ms for the window, and otherwise proposes an empty block. It estimates each member's transactions at their last cost | `consensus/application.rs`, `ordering/shares.rs` |
| Only final blocks are executed, in a line. What is inadmissible or past the allowance gets no receipt, and what did not fit returns to its place in the mempool | `execution.rs`, `pending.rs` |
| Each server signs each header, and nine signatures are its certificate. A server answers from its newest certified state | `certification.rs` |
| The header is saved with the state, since the log no longer holds it | `database/src/saved.rs` |
| A server that is over a second behind sends clients on at once, and serves those that come back | `host/http/mod.rs`, `client/src/errand.rs` |

Paths are under `crates/server/src` unless they name another crate. [docs/protocol.md](../docs/protocol.md) has the bytes, and
[docs/guarantees.md](../docs/guarantees.md) the argument for each promise, and what an operator does if a final block crashes every executor.

## Figures (measured in simulated time)

A range is seeds 1 and 2, and a single figure is seed 1. The command is in [the entry on the simulation](2027-01-05-the-simulation-charges-for-execution.md).

| Load | Before: failed; write p99 | Order first: failed; write p99 | Header age p99, before | Order first: all but the slowest | The slowest server |
|---|---|---|---|---|---|
| 5,000 rows/s, 100 µs | 9.5-17.7% | **0%; 2.1-2.7 s** | 2.8-3.4 s | 1.4-1.5 s on nine, then 2.0-4.4 | 4.9 s |
| The same, 3 dead | 15.6-27.4% | **0%; 3.7-4.2 s** | 2.5-4.1 s | 2.7-2.9 s | the same |
| 5,000 rows/s, 150 µs | 43-50% | 0-0.8%; 5.1-7.8 s | 3.7-4.6 s | 3.9-4.9 s on nine, then 7.7-14.6 | **19 s** |
| The same, 3 dead | 47-54% | 5.2-6.8% | 4.1-5.2 s | 5.1-5.9 s | the same |
| 2,000 rows/s, 120 µs, 3 costly leaders | 25-31% | **0%; 4.6-6.9 s** | 3.8-5.8 s | 3.1-4.9 s on seven, then 7.7-11.5 | **13-19 s** |
| 10,000 rows/s, 150 µs | 75%, and 3,381 rows/s | 39%, and 7,539 rows/s | 3.3-4.2 s | 6.1 s on nine, then 17-21 | **25 s** |
| 25,000 rows/s, 45 µs, no spells | 7% | 0%; 0.8 s | 1.0-1.2 s | 0.7-0.8 s | the same |
| 5,000 rows/s, 65 µs, no spells | 0%; 683 ms (p50 448) | 0%; 635 ms (p50 490) | 0.6 s | 0.5 s | the same |
| 2,000 rows/s, 65 µs, 3 equivocating leaders | 0%; 2.5 s | 0%; 1.7 s | 2.2-2.5 s | 1.6 s | the same |

No honest leader lost a round in any run without faulty servers, nor beside costly leaders. **The price is in the last column.** The model has
no queries, so it cannot say what it costs that nine servers take the queries of twelve.

| Other faulty servers, three of each (order first only) | Failed | Write p99 |
|---|---|---|
| Equivocating leaders that lead one after another; 5,000 rows/s, 100 µs; five seeds | 0% | 2.9-3.3 s. It was 5.3-7.1 before they were [passed over](2027-01-05-pass-over-leaders-that-keep-losing.md) |
| Costly leaders that lead one after another; 2,000 rows/s, 120 µs | 0% | 5.4 s |
| Signatures shown to half of the servers only; 5,000 rows/s, 100 µs | 0% | 2.3 s |
| Blocks that allow no work; 2,000 rows/s, 100 µs | 0% | 1.1 s |

| `crates/server/src`, without tests or the search for costly requests | Before (`a12380c`) | Ordering first (`e72d6ca`) | With the reviews' fixes |
|---|--:|--:|--:|
| Lines; named constants | 11,003; 182 | 11,337; 190 | not comparable, because TLS and other work came in between |
| Of those, in consensus, ordering, execution, certification, the relay and gossip | 3,093; 40 | 3,186; 43 | 3,370; 46 |
| Settings of timing and limits | 24 | 24 | no new one for the chain |

The server did not get smaller. What went is
previews, early previews, speculative states, judging branches, outlines and block sizing. What came is the exchange of signatures, the
anchor for state sync, the return of transactions to the mempool, and the naming of leaders.

## Decisions

- **The header keeps `view` and `leader`.** Both are copied from the block, so they cost no trust. A restarted server needs the view of its
  saved state, and `troth header` shows the leader.
- **A signature covers the epoch, height, time and hash,** and the certificate repeats them. So a server can count signatures, open its window
  and know its lag for a header that it has not computed yet. The epoch will name the committee, and `verify::Validators` is one epoch's signers.
- **A block ends with an empty section for values** that travel beside their hashes. Transactions will name those, so the head needs no field for them.
- **A new certificate is passed on at once.** Otherwise liars that sign for one leader alone could open its window up to 500 ms before the voters', and have it lose its round.
- **Signatures and certificates are repeated every 500 ms, always.** Repeating only while no certificate comes would leave out a server for which
  liars do not sign, while others do get certificates. It costs under 20 KB a second for each server, and passing certificates on costs 30 more (computed).
- **Only a certificate shows divergence,** and not f + 1 peers that sign another hash. Otherwise f liars could copy the signature of one damaged server, and
  stop all the others. Nothing is lost by waiting, because no answer comes from an uncertified state. The log names each peer that signs another header.
- **Uncertified states below the newest certificate are dropped,** not only those beyond 64. Otherwise a replay would keep 64 large states in memory.
- **State sync asks for an anchor** (`GET /v1/anchor`): a recent header whose block has a finalization of its own, at which the block log can begin.
- **A server that is behind serves a second call** (`?again`). Refusing every call would fail a client whose only honest server is the slowest. The first
  client that we wrote for this ran out of time among eleven silent servers, so a first refusal no longer uses up that server's turn.
- **A round times out after 1 s, not 1.5,** since it holds no execution. Leaders that keep losing are also [passed over](2027-01-05-pass-over-leaders-that-keep-losing.md).
- **A leader that orders junk is [suspended](2027-01-05-suspend-leaders-that-order-junk.md),** since a vote can no longer refuse a transaction that will get no receipt.
- **A repair takes rows as of the newest certified height** if the saved one has no certificate, and lets each segment's seal judge them. Saving only certified states would have made the log wait for certificates.
- **The gate waits for the log to keep pace, not the executor.** It still waits for the execution of all that was final at the start. Storms found that a slow
  server which restarted under load did not vote again (`certification: a_restarted_server_that_cannot_keep_up`).

## What is tested

| Servers | Storms | Broken promises | Blocks | Confirmed writes | State syncs | Slowest recovery |
|---|---|---|---|---|---|---|
| 4 | 5,000 | 0 | 295,306 | 324,492 | 2,739 | under 15 s |
| 12 | 500 | 0 | 33,465 | 38,078 | 569 | under 20 s |

Those ran on `58801fe`, after the reviews' fixes and the changes to the checks that are listed below. They passed at the first attempt, with seeds from 0. A client that has missed 600,000 headers still catches up in one round trip, for 1,499 bytes more.

Storms now draw the costs of execution that the earlier design did not survive. Their traitors also sign false headers, forge certificates,
withhold signatures, order costly work, allow no work, order junk, and claim that the window is open. Every signature of an honest server is checked against the votes on the wires.

| Planted once | Caught by |
|---|---|
| A header is signed before its block is final | 40 of 40 storms with 4 servers |
| Servers and phones both take 7 signatures for a certificate | 4 of 4 storms with 12 |
| Nothing is sent again (planted again after the reviews' fixes) | 8 of 40 storms with 4, and `certification: a_server_that_has_missed_signatures` |

All of `./check` passed on `e72d6ca`. Each fuzz target has since run on its seeds and a few mutations, but not for long. These were added afterwards, with real processes unless marked.

| Case | Test |
|---|---|
| A validator has executed a block wrongly; a mirror meets a certified header that is not its own while it is answering | `divergence` |
| Six kinds of lie at `/v1/anchor`, from three peers of four | `anchors` |
| A validator votes while its executor waits for the disk. The client moves on, or waits if it has no other | `behind` |
| No peer has a certificate for the height at which segments are damaged | `segment_repair: a_repair_waits` |
| The logs name leaders that equivocate, stall or order junk, and no others (simulated) | `simulation/leaders` |

Three checks were changed because they were wrong, and [an independent review](2027-01-05-a-stalled-chain-repeats-its-finalization.md) has since tightened the first.

| Check | What was wrong | Now |
|---|---|---|
| A server takes part within 5 s of its clock's correction | It is meant to run after all other faults have healed, but slow machines never did. Two of about 2,000 storms failed, in which a restarted server that the quorum needed took 1.3 s and 3.4 s over one block | Recovery is still checked on slow machines. They then become quick, and the clocks are checked as before, with the same 5 s |
| No honest server finalises a false block | The traitor added an hour to a date that a slow clock had held back by an hour, which made it true (seed 713) | It adds the hour to the true time |
| Two seeds give different runs | It compared the headers' dates, which are now exactly 250 ms apart | It compares when each receipt was read |

## What is left

1. **The slowest servers can fall behind without limit,** and one member can cause it. A client that can reach only them times out. [The review](2027-01-05-a-stalled-chain-repeats-its-finalization.md) has the figures.
   Slowing the chain for a server that says it lags would let any liar slow it.
2. **Three leaders in a row that vote but never propose** give a write p99 of 4.3 to 5.2 s under full load.
3. **A member can fill the block log** with transactions that turn out not to fit. [That needs quotas](2027-01-05-suspend-leaders-that-order-junk.md#what-is-left).
4. A damaged segment that has changed since the newest certificate waits for the next one. With f other servers down, that means waiting for one of them.
5. No test has a real validator diverge while it is answering. The one that we harm finds out as it replays, and the mirror's test covers the other case.
