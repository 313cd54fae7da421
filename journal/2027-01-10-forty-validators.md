---
area: consensus
summary: A halted validator no longer checks 2n² signatures a second; idle traffic and a proof of a stall among 3f + 1 have no cheap fix.
---

# Forty validators

A stress test of Troth 0.2.1 ran forty validators, and found three costs that grow with the committee.

## Signatures in a halt

A halted validator exchanges gossip with every peer each second, in both directions, and checked all n addresses in each message. It now skips an address that is no newer than the one it holds, or that repeats it within 3 s.
Each peer's own address is still checked in every exchange, so a round costs about 4n checks, which is 160 in place of 3,200 among forty (computed).

| Forty processes of a development build on one busy machine, one run each | While the chain runs | With 14 stopped |
|---|--:|--:|
| Share of a core for each, before | 11.3% | 18.9% |
| After | 10.7% | 10.4% |

Both networks were ready within 8 s, and committed a write. Calling only a few peers in each round would also save the bytes, but a server that restarts from a copy counts on hearing from every validator within 10 s.

## What was left

- **Idle traffic** was 1 MB a second for each of forty. The engine sends each view's notarization and finalization to every peer, which is 39 peers, twice, 27 signatures and four times a second, or about 0.6 MB (computed).
  Sending fewer would change how a validator that has missed votes gets on, and [rarer idle blocks](2027-01-08-rarer-idle-blocks.md) broke two targets. Aggregate signatures would cure it, at the price of new formats.
- **A proof of a stall** takes 2f + 1 stamps, and among 3f + 1 a chain that has those is not stalled. With f + 1 stamps, the liars and one validator that is cut off could end queries on a running chain, so that is no proof.
  Such clients need an answer that claims less, namely the last known state.
