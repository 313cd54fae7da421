---
area: consensus
summary: Commonware for consensus. At first, blocks were executed before the final vote
---

# The consensus engine: Commonware

**Partly superseded** by [ordering first](2027-01-05-order-first.md). The engine is the same, but a block is now executed only once it is final.

**Decision.** Blocks are agreed by Commonware 2026.10.0: `simplex` with round-robin leaders, and `marshal` with its
`Deferred` wrapper. Servers execute a block before they vote to finalise it. We write no consensus.

Figures come from a trial on 2027-01-04 that ordered opaque blocks, with no database behind it. Its program is not kept
here. What is said of the libraries was read in their published source, unless marked.

## The problem

Twelve servers, three of which may lie, must agree on each header. A phone must be able to check that agreement without
the engine's code. A write that was confirmed must survive any crash. A subtle fault here breaks every promise at once,
so we wanted an engine that others already depend on.

## The options

| | Commonware 2026.10.0 | Malachite 0.8.2 |
|---|---|---|
| Clean release build on 10 cores (measured) | 87 s, 288 crates | 47 s, 326 crates; **built, not run** |
| Stability, by its own word | Beta: simplex, marshal's core, p2p (formats stable, API not). Alpha: `Application`, `Deferred`, the simulator | Alpha; not externally audited |
| In production (read) | Tempo's main network, with threshold signatures | Circle's Arc; launch not checked |
| We would write | the block type; propose, verify, apply | those, and 11 context types, codecs, proposal streaming, a block store |
| Known issues (a partial reading) | a panic on an equivocating leader (#2075, December 2025); no open safety bug found | a corrupt log can hang a node (#1434, open) |

Ruled out without building: `aleph-bft` 0.45.4 (we would supply the network, signing and header certificates) and
`hotstuff_rs` 0.4.0 (we would supply the network and the store).

Commonware leaves us the least to write, and its runtime has a deterministic twin in which the real server can run
from a seed. Against it: we found no audit report, parts that we use are alpha, and its API moves almost monthly.

## What we measured

12 processes sharing 10 cores and one disk, over loopback. Unless a row says otherwise: 1 MiB blocks every 250 ms, BLS
certificates. Finality runs from the leader starting to build until a node holds the certificate.

| Run | Finality, p50 / p99 ms | Gap between blocks, p50 / max ms | Cores a node |
|---|---|---|---|
| Two runs of 60 s | 37 / 70 and 41 / 181 | 251 / 310 and 550 | 0.07-0.08 |
| Ed25519 certificates | 31 / 514 | 251 / 767 | 0.05 |
| 2 MiB every 200 ms | 44 / 111 | 202 / 487 | 0.11 |
| Unpaced (26 blocks a second) | 35 / 235 | 31 / 248 | 0.36 |
| 100 ms of pretend execution | 217 / 332 | 252 / 374 | 0.07 |
| 300 ms of pretend execution | 623 / 666 | **619** / 660 | 0.03 |
| All traffic together capped to 1 Gbit/s | 110 / 459 | 251 / 706 | 0.07 |
| The same, 100 Mbit/s | **956** / 2,109 | 958 / 2,918 | 0.02 |
| 3 killed, from 6 s afterwards; two runs | 28 / 55 and 27 / 180 | 251 / 281 and 415 | 0.07-0.08 |

Killing three cost one gap of 1-4 s, after which dead leaders were skipped. With all 12 killed and restarted, new blocks
came in 1.6-2.7 s. A node used about 100 MB of memory and wrote 2.2 times the blocks' bytes to disk.

One further run used 12 machines of 2 cores in three sites 80 ms apart, with Ed25519, 256 KiB blocks and 40 ms of
pretend execution:

| Phase | Proposed to delivered, p50 / p99 ms | Gap between blocks, p50 / max ms |
|---|---|---|
| Steady, 60 s | 190 / 211 | 250 / 281 |
| Three cut off, 40 s | 196 / 267 | 251 / 2,240 (once; then 324) |

Between the two phases all 12 lost power and their unsynced writes. The next block came 4.6 s after the restart. Over
539 heights there was no fork, no lost block and no double vote.

## How the state gets signed

| Option | For | Against |
|---|---|---|
| **Execute before the final vote** | One certificate covers order, durability and the state after the block. Slow execution slows the chain and builds no backlog | Leader and voters execute in turn, so the gap is at least twice the execution (measured above). We keep state for each block not yet final |
| Each block carries an older block's root | No speculation; still one certificate | Results are provable a block or two later. A fixed lag of k deadlocks once k blocks in a row are notarised but not final |
| A second round of signatures (`aggregation`, alpha) | Execution leaves the critical path | Ordering can outrun execution without bound; it skips heights, and does not sign the epoch; phones need a second certificate |

Only the first was run. It means that execution must stay under about a third of the block interval; the second is our
fallback. `Deferred` overlaps execution with the first vote: with 100 ms of it, median finality was 217 ms, against
228 ms for `Inline`, which executes before that vote (whose p99 was better: 243 against 332, one run each).

## What failed: a server with an old disk votes twice

The engine's only memory of its votes is its journal. A node restored from a snapshot signed conflicting votes in
**4 of 5 runs**. An empty disk has the same exposure. The engine has no guard, so one must come from us.

- *Wrong guess:* stay silent for a while after every start. When all 12 restarted, nobody spoke: deadlock in 2 of 2 runs.
- Holding back `verify` is not enough, because a timeout still signs a vote. The gate has to wrap the signing scheme.
- *What worked:* start silent, and ask 7 of the 11 peers for their highest certificate (view M) and for the newest thing
  that we signed. If that is newer than our journal, or the journal has no votes and M > 0, stay silent through view
  M + 2. An intact journal is never behind its own signatures, so a mass restart silences nobody. No double vote and no
  deadlock in 6 of 6 runs.
- *Why M + 2:* a vote in view v needs a certificate for v - 1. Seven replies include an honest signer of that
  certificate (3 did not sign, 3 lie), who holds one for at least v - 2. This is an argument, not a proof. It assumes one
  epoch, rotating leaders, and peers that answer only after replaying their own journals. A rollback whose lost votes no
  responder saw is missed, and counts as one of the three faults.

## What the engine leaves to us

- **Only the final vote counts.** A block is on disk before that vote, but not before the first, and a notarised block
  can be abandoned. Phones accept nothing but a finalisation.
- **The certificate signs a digest, not a height.** So the digest is the hash of our header.
- **Not every height has its own certificate**, and servers hold different valid ones for one block. They must never be
  hashed into the state.
- **Delivery is at least once**, so applying a block must be idempotent.
- **Pending transactions, pacing, block time, snapshots and changes of committee** are not provided. A live but
  malicious leader can waste one timeout on each of its turns.
- **The leader uploads each block 11 times**: 92 Mbit for 1 MiB. One server's uplink bounds the rate of writes.
- **The simulator** runs only code that is generic over the runtime, with no threads, files or clocks of its own.

## Limits of the measurement

Other jobs shared the machine, so p99 is noisy. Runs lasted a minute or two. No node lied, and changes of epoch,
pruning and the simulator were not tried.

## Learnt while building the server

- **A body must be checked when it is decoded.** The engine trusts any block whose digest was certified, and the digest
  covers only our header.
- **A block dated ahead could cost the next leader its turn.** Half a second of allowed skew and 250 ms of pacing make up
  its whole timeout. So a leader never waits longer than one interval, and dates its block just after the parent.
- **The engine reports a failed write by panicking** (measured, with a limit on the size of files). The server turns that
  into an error and exit code 1, and carries on after a restart. A port in use is a panic too (read), so we try it first.
- **The simulator has one disk for all servers**, so the engine's files carry the server's number. Tokio's `watch`
  channel and its `select!` without `biased` draw their own random numbers (recalled), so the core uses neither.
- **The guard against an old disk is not built yet.** A server whose `data/` is missing refuses to start, but one restored
  from an old copy can vote twice, and then counts as one of the three faults.
