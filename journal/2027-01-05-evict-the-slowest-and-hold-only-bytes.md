---
area: overload
summary: Bounds on memory, connections and peer channels; state sync under attack; a search for costly requests
---

# A full server evicts its slowest client, and whatever waits is held as bytes

## The problem

An independent review of commit `a1a0b63` found that the server's limits counted the wrong things: bytes on the wire where
memory holds decoded trees, declared lengths where nothing had arrived, and messages where each could be 5 MB. When a limit was
reached, the newcomer was refused, so whoever came first could keep everyone else out.

All figures are *measured*, one run each, with 12 servers on loopback and 200,000 rows (400,000 for the forged previews), on a
machine with a load of 60 to 120. "Before" is the release build, and is the review's figure unless it is marked *. "After" is
the slower test build.

| Attack | Before | After |
|---|---|---|
| 400 queries of nested `NOT`s, 105 MB in all: the server's peak memory | 0.2 to 7.5 GB | 105 to 273 MiB; each is refused at once |
| A member sends 40 such transactions of 512 KB: peak memory of another server | 114 to 1,567 MiB * | 120 to 397 MiB |
| 525 request heads with no bodies at each server: a query of 1,000 rows | 429 from all 12 | verified, 3 times of 3 |
| The same: a wiped server | 13,114 of 202,634 rows after 70 s | back in 7 s (9 s with no attack) |
| The same: a mirror, at 1,200 writes a second | stuck at height 59 of 164 | at height 155 of 156 |
| 400 connections at each server ask for whole tables: a wiped server | not back after 34 s * | back in 12 s |
| 300 connections at each server never read their replies | not tried | queries verified; a wiped server back in 6 s; peak memory 914 MiB |
| 16,500 silent connections | no new connection is taken | 168 of 168 new clients served |
| 51,000 silent connections | 1,257 of 1,736 new clients refused * | 0 of 1,330 refused; 113 to 516 MiB |
| A leader previews forged transactions for 75 s | 20 blocks, gaps of 17 to 25 s, no trace | 249 blocks, longest gap 0.96 s; 22 warnings name it |
| A validator sends 125 MB/s of junk to a server that is starting | 3.2 GB after 24 s | 85 to 137 MiB; the log names it |
| A query of 1,000 rows through `/v1/submit`, with an expired, unsigned transaction | answered, 115 KB * | refused |

Under load, several were also run together: the empty heads at every server, 51,000 silent connections at one, the nested `NOT`s at
another, and a wiped server, while `troth bench` offered 500 queries and 1,200 rows a second for 45 s. No request failed, no answer was
wrong, and the wiped server was back in 8 s. The mirror's figure is from that run.

## Decisions

**Transactions and requests wait as bytes.** A `SignedTransaction` keeps its bytes, its id and its signer, and the executor
decodes it once for each block. So every existing count of bytes (mempool, gossip, relay, block log, a mirror's runs) became a
true bound with no further change. We rejected two other ways:

- *A limit on the expansion.* An honest row of NULLs is already 24 times larger once decoded (*computed*), so the limit could
  have gained only a factor of three.
- *Charging the decoded size.* It needs a walk over every type of the model, which each new kind of statement would have to keep
  up, and a second limit on blocks.

**One pool evicts for both connections and bytes** (`host/http/pool.rs`). A holder renews its lease when it makes progress,
which for a body means 32 KiB, and a full pool closes the connection that was renewed longest ago. Nothing is refused, and there
is no least rate to tune: a slow phone is harmed only when the pool is full and it is the slowest. These were rejected on paper:

- *Evict idle connections before busy ones.* Long polls then fill the table, and the only idle connection is the newcomer.
- *One order for all.* 51,000 connections in 7 s turn the table over in about 2 s, which cuts off a write that waits for its
  receipt. So holders are of two kinds, waiting for the client or for the server, and the kind that holds more is evicted.
- *Evict from the address with the most connections.* An attacker with many addresses would then evict a carrier's or a reverse
  proxy's clients first.

The kernel took megabytes of an unread reply, which no limit counted. `TCP_NOTSENT_LOWAT` now holds that to 64 KiB.

**A validator signs its state sync requests,** and gets connections, bytes and a queue of its own at each peer. The review
suggested the peer links. But those are not up while a server has no state, and state sync is the light client's own code over
HTTP, so that would have been a second transport. A second port would still be open to strangers' connections.

**Each peer channel is drained at once** into a queue that is bounded by the channel's largest message and by each peer's bytes,
because the network library has one size limit for all channels. Replies to one peer are bounded too: the library queues 1,024 of
any size, and a few bytes ask for a block.

*What went wrong.* The first version had a task for each channel. The simulation's test of relayed bytes failed: 1.27 to 1.35
crossings for each transaction over 12 seeds, against 1.12 to 1.14. An outline could overtake its list, and the voter then asked for
the whole block. One task that drains lists before outlines gives 1.12 to 1.14 again.

**A preview's signatures are checked before it is executed,** and remembered, so its block does not pay again. The check of a
proposal stops at the first bad batch.

**The endpoint for writes answers only about the transaction's own receipt,** and only if it is signed. In an overload, a
transaction that has already settled is shed as a query is, since anyone can replay one.

## The search

`host/costliest.rs` mutates requests and peer messages, and keeps the worst by CPU time and by memory. Each column is one search of
150 s and 41,000 to 49,000 inputs, in the test build. Times are CPU times, and vary about twofold on this machine. Ratios count
an input as at least 16 KiB.

| Input | Memory held for each byte: before | after | Most CPU time: before | after |
|---|--:|--:|--:|--:|
| any bytes on the HTTP port | 2.3 | 3.4 | 27 ms | 14 ms |
| a query that is answered | 1.2 | 0 | 97 ms | 113 ms |
| a query that waits | **71** | 1.6 | 33 ms | 51 ms |
| a member's write | **73** | 1.5 | 17 ms | 43 ms |
| forged gossip | **72** | 2.3 | 433 ms | 467 ms |
| a forged preview | **72** | 2.6 | 533 ms; **24,755 ns a byte** | 34 ms; 64 ns a byte |
| a whole block | **72** | 2.3 | 50 ms; 63 ns a byte | 15 ms; 5 ns a byte |
| any list; any outline | 0.4; 4.4 | 3.1; 4.4 | 11 ms; 0.2 ms | 14 ms; 0.3 ms |

The search found one fault that we had not foreseen. With transactions held as bytes, a forged preview still took 467 ms, on the
relay's task and up to four times in a turn, because each transaction was decoded to check its form. Now a server reads only the
signer, the id and the signature, and decodes the statements once the signature has proved good. Reading a block from the log no
longer decodes anything.

What it still finds, and why that stays:

- One message is up to 78 times larger while a thread decodes it: 28 MiB at the most that was found.
- A query of 183 bytes can take 49 ms and 4 MiB. That is the budget of one reply, on threads that give way to the others.
- A megabyte of forged gossip takes 467 ms to check one by one. That peer's gossip is then ignored for a minute.

The search does not reach the consensus engine's own messages, the questions of a restarted server, time readings, busy notes or
clock probes. Each of those is at most a few kilobytes. It did not find the trickle of one byte at a time, which needs timing; we
closed that by reading the code. [docs/guarantees.md](../docs/threat-model.md#what-one-party-can-cost-the-others) lists what remains open.
