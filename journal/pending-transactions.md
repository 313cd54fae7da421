---
area: consensus
summary: A transaction is sent once to every server, and its signature is checked once on each
---

# Pending transactions: sent once, to everyone

**Decision.** The server that takes a transaction checks it and sends it to the other eleven, in batches 20 ms apart.
Nobody passes it further. Every server holds it until it is final or expired.
Since [H1](bugs/2027-01-05-bug-H1-a-member-made-every-leader-lose-its-round.md), gossip also waits for room on the links.

## The problem

The engine orders blocks and nothing else. A phone may reach only one honest server, leaders change every 250 ms, and a
write should have its receipt within a second. Signatures must not be checked while a block waits for its vote.

## The options

| Option | Crossings of the network, besides the block | Outcome |
|---|---|---|
| No gossip: wait for this server's own turn to lead | 0 | **Measured:** writes waited 1,544 ms at the median and 3,033 ms at p99 |
| Send to the next few leaders | 2-3 | Not built. It must guess who leads next, and send again after each failed round. The other servers would first meet the signature in the block |
| **Send once to all** | 11 | **Measured:** 275 ms and 481 ms |
| Everyone passes on what is new | about 120 | Not built. It mends only the loss of gossip, which the first option already covers |
| Blocks of ids, with the bodies from gossip | 11, and the block shrinks | Built later: [relay.md](relay.md). A voter that lacks a body must fetch it before it votes |

The two runs had 12 servers on one busy machine, over loopback, and 500 writes a second for 15 s. One run each.

If gossip is lost, the first option remains: the server that took the transaction proposes it in its own turn. Pending
transactions are kept only in memory, so if that server dies too, the phone sends the transaction again.

## What is easy to get wrong

- **An id does not cover the signature.** A voter skips the signatures of transactions that it holds. If it went by the
  id, a leader could swap in a bad signature, and honest servers would disagree about the block according to which gossip
  they had heard. So it compares the bytes.
- **A proposed transaction stays pending.** Its block may be abandoned. A leader passes over those in the unfinished
  ancestors of its own block, and no others.
- **A full block is not a refusal.** A leader forgets what execution left out, except what merely did not fit.
- **An included or expired transaction is not an error.** The phone is owed the proof, so the reply carries it.

Room, order and signature checks are shared among members: see [fair-shares.md](fair-shares.md).
