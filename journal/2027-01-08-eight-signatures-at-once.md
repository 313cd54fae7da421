---
area: sql
summary: A donation does not add up its fund; checking signatures in vector lanes gained too little for its risk, and is not in the product
---

# Eight signatures at once, and sums that need no check

**The aim was half of the release's CPU for a row, and it was missed.** With both changes below a row took about 70% of it, but only one is in the product.

**Decision.** Under rules 2, a write that cannot break a rule over sums does not add up its group.

**Signatures stay with the library.** Code of our own, which works on eight curve points at once, saved a validator on AVX2 at most 11 µs of 157 for a row, together with the sums.
That is about 3% of the main benchmark. It was 1,000 lines of curve arithmetic, in one version for each kind of processor, and it decided whether a block is valid. One wrong carry could divide the validators, and no test would be likely to find it.
The commits "Check signatures eight curve operations at a time" and "Check signatures on AVX2 vectors too" have it, and "Leave signatures to the library" removes it. The figures below include it.

## The problem

One of four validators took 5,000 rows a second with random ids, on top of 4M rows, on a busy AMD EPYC with AVX-512. These are its µs for a row, from one profile (*measured*).

| | µs |
|---|--:|
| Merging into the tries; saving; freeing old nodes | 40; 9; 4 |
| Signatures: singly from clients; in batches from peers | 10; 10 |
| The rest of the HTTP threads, of which a receipt's proof is 3 | 20 |
| The consensus engine's threads | 17 |
| Statements, which mostly wait for the tries' nodes to come from memory | 13 |
| Adding up funds | 6 |
| **All** | **142** |

About 8 µs, spread over those rows, went to page faults. We suspected the allocator of giving memory back too soon, but
turning that off changed nothing. They seem to come from a young process that is still growing.

## Signatures

The library keeps the four coordinates of one point in a vector, and decompresses each point without vectors. Our code
keeps eight points in the lanes instead, so decompression is shared too. A key that signs often gets a table of 92 KB, with which a single check needs no doublings.

These are µs a signature with 40 keys, from `cargo run --release -p troth-ed25519 --example speed`, as the library's and then ours (*measured*).

| Batch of | AVX-512 IFMA, busy, one run | AVX2, quiet, three runs |
|---|--:|--:|
| 1 | 41; **14** | 48 to 50; **26 to 27** |
| 30 | 19; **5.5** | 20; left to the library |
| 100 | 17; **3.9** | 17 to 18; **12 to 13** |
| 400 | 10; **3.0** | 10 to 11; **8.2** |

With 20,000 keys, tables do not help, and a single check takes about 5 to 15% longer than the library's.

- **The gain on AVX2 is small,** because its multiplier is the limit. Pippenger's method would save about 1 µs more in a batch of 400, and nothing in one of 100 (*computed*).
- **`commonware-cryptography-curve25519`** has such code already, but it takes only messages that begin with the length of a namespace.
- **The risk** is that validators with different processors disagree about a signature. The tests compare each kind of vector with the library on
  flipped bits, on ZIP 215's 196 cases, on points with a part of small order, and on extreme limbs. A machine tests only the kinds that it has.

## Sums

85% of the rows are donations, and none can make a fund insolvent. Skipping them leaves the outcome of every transaction as it was, but lowers its charge, so it needs rules 2.

At first such a group cost nothing beyond its row's own charge. An independent review found that the block still holds it, so a table with 80 such rules
let a full block take 135 MB and 2.1 s, against 34 MB and 0.6 s under rules 1 (*measured* once, on a busy machine). Each unread group now costs 10 units once a block, which brought that back to 34 MB and 0.7 s.

A cache of each fund's sums would also spare the payments. But a charge may not depend on what a server remembers, so the cache would have to be part of the state.

## What a whole validator gained

The load was `troth bench --servers 4 --ids random --rows 2000000`, with 5,000 rows a second and no queries. The builds ran in turn. Only the release was built with LTO.
These are µs of a validator's CPU for a row (*measured*). The two changes and a cache of signers were not measured apart.

| | The release | Before | After | After, with [two threads](2027-01-08-two-threads-for-a-usual-block.md) |
|---|--:|--:|--:|--:|
| AVX-512, eight cores of a busy machine | 179, 179, 178 | 137, 150, 133 | (two threads already) | 117, 133, 127 |
| AVX2, a quiet machine of 32 cores | not run | 158, 153, 159 | 147, 144, 147 | 135, 132, 134 |

## What is left

- **Clients' signatures could be checked in batches** when they are gossiped. That would save one of four validators about 5 µs on AVX2 (*computed*), but forgeries would then wait in a queue.
- **A leader checks gossip every 10 ms,** in short batches. If it asked for its gossip just before it proposed, one of four would save about 3 µs (*computed*).
