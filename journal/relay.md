---
area: consensus
summary: Blocks name the transactions that gossip has brought, so each crosses the network once
---

# The relay: a transaction crosses the network once

**Partly superseded** by [ordering first](2027-01-05-order-first.md). Previews and outlines are deleted, and the block itself travels as a list.

## The problem

With [previews](previews.md), a transaction reached each server three times: by gossip, in the preview and in the block. It was decoded
and hashed each time. At the peak a leader sent 2 x 11 x 300 KB in its round (*computed*), over links 80 ms long that had been nearly idle.

## The design

| Message | Holds |
|---|---|
| A *list*, for a preview | a name of about 9 bytes for each candidate. Only those that the leader took from phones and has not yet gossiped go whole |
| An *ask*, from a voter | a bit for each candidate that it lacks. The leader sends the list again with those whole |
| An *outline*, for a block | the header, and a bit for each candidate that it includes |

- **A voter also looks among gossip that it has not checked yet.** So gossip is decoded as it arrives, by a task apart from the thread
  that checks it. Gossip's path is seldom longer than the path through the leader.
- **It asks at once,** and goes on looking in gossip for 150 ms. A miss delays its execution by one round trip at most.
- **A name covers the signature, and a salt that the leader draws.** An id would let any member spoil every preview, by signing one
  transaction differently for each server. A wrong find has a chance of 2^-32 for each transaction with the same expiry and the same
  two bytes of hash. The header then does not match, and the voter asks for all.
- **The block is made of the very transactions that gossip decoded.** The engine's log takes proposed blocks from any buffer. Ours
  replaces its broadcast, which would have encoded and decoded them again.
- **A signature first met in a block is remembered** for four blocks. Before, late gossip had it checked again. It still is if both
  checks run at the same moment, or if it is new in two messages of one batch, or a phone sends it just then.

## Liars

A block that is put together passes the same check as one that came whole: its length, and the header's hash of every transaction and
signature. No signature counts as checked because it was named. A voter holds one turn of each leader, of at most 65,536 names, and
8 MiB of unchecked gossip. A leader answers each peer twice in a turn.

If an ask or its answer is lost, the voter does not ask again. It casts no first vote, and the engine fetches the whole block once a quorum has.
So a round is lost if more than f voters are left short, as it was if they missed the block. A member can still make voters ask, by
sending two signatures to two servers.

An independent review found that one liar could exhaust memory, and that a few could keep the relay or gossip busy without end. So:

| Lie | Bound |
|---|---|
| One list again and again, each time carrying more | What is found is dropped once it exceeds a block's 4 MiB |
| Turns far ahead, or endless lists and outlines | The view is read first, and must be within 16 of the open one. A turn has four lists and two outlines |
| Names that nobody holds | A turn starts no search once it has handled 65,536 names and unchecked transactions. The leader's answer still counts |
| A flood on one channel | The channels are heard by turns, and a retry that is due goes first |
| Malformed or overlong gossip | The peer goes unheard for a minute, as for a forgery, and its messages are not even decoded |
| More gossip than can be checked | A peer has 2 MiB of the 8. The rest is dropped unread, even an honest peer's, and voters then ask for it |

Unit tests cover these, except the order of retries. No flood was run against a live server. Afterwards 1,000 storms of 4 servers and 100
of 12 passed.

## Other options

| Option | Outcome |
|---|---|
| Ids alone (`c83e54e`) | **Failed:** one missing transaction spoilt a preview, and it could not be asked for |
| Carry whole all that arrived lately | Not built. A margin of 50 ms is a fifth of a block, and none is enough when the checks lag |
| Cut the body out of the engine's own messages | Not built. The body would be encoded and decoded again |

## Measured

In the simulation: 12 servers in three sites, and 2,000 notes of 137 bytes in 4 s. A crossing is a note's bytes to 11 peers. It counts gossip,
previews, blocks, asks and fetches, but not the transport's framing. No round was lost in any run.

    cargo test -p troth-lab --test simulation relay -- --nocapture

| Crossings | Before (`392f6ed`) | After |
|---|---|---|
| All hear the gossip | 3.10 | **1.13** |
| 5 servers can keep none | 3.11 | 1.77 |
| 3 can keep none, and no leader answers them | | 1.53 |

500 storms of 4 servers made 16,789 blocks, and 17,330 before. The 3% may be lost asks; it was not traced.

**On loopback it saves no CPU or time that could be seen.** These are 12 servers in the test build, on a machine whose 32 cores had a load
of 60 to 150. The first four pairs ran in turn, and the last three side by side. Neither they nor the simulation have TCP's slow start, or
a tunnel's cost for each byte.

    troth bench --rows 20000 --seed 1 --queries-per-s 10 --rows-per-s 1500 --seconds 12 --warm-up 3

| | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|---|
| CPU before, s | 35.2 | 33.1 | 32.2 | 46.4 | 43.5 | 47.4 | 56.2 |
| CPU after | 36.0 | 34.4 | 32.7 | 45.2 | 43.5 | 47.9 | 54.8 |
| A write's p99 before, ms | 1,144 | 536 | 652 | 437 | 2,644 | 762 | 575 |
| After | 863 | 643 | 3,351 | 562 | 2,228 | 737 | 542 |

In runs 1, 2 and 4, voters asked for 6 to 10% of the previews. In run 3 after and run 5 before, the machine was starved, and 17 and 2 writes failed.

Run 3 showed a flaw: every voter asked in eight rounds running, even for blocks that came out empty. A transaction could become final while its
gossip was being checked, and be added to the queue afterwards, where no other server had it. That cause was inferred from the log. The queue
now refuses such a one. In one run since, on a calmer machine, voters asked for 1% of the previews, and the p99 was 649 ms.
