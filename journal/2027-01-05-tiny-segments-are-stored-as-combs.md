---
area: storage
summary: Runs of tiny segments leave memory, so hostile keys cost at most 23 bytes a row; a charge that depended on a server's history
---

# Runs of tiny segments are stored as combs

**The problem.** Every segment had a node in memory, and keys can be chosen so that each row is a segment. An independent review added 4.4 MB
that could not be parked with each full block on Openhand's schema. Within minutes, one member could stop every validator with `TooLittleMemory`.

**The decision.** A run of five or more branches with light segments beside them is stored on disk as one *comb*, with a hole for the large
subtree below it. [docs/storage.md](../crates/trie/src/comb.rs) describes it. No hash, root or proof changes. The file's format is now 5.

All figures are *measured* unless marked. The machine was busy, so they count bytes and instructions where they can.

## Memory that cannot be parked

These are from [hostile_keys.rs](../crates/database/tests/hostile_keys.rs), on Openhand's schema with all three indexes shaped alike. A large row counts as one for every 128 bytes.

| Keys | Bytes a row, before | Now | Bytes a work unit, before | Now |
|---|--:|--:|--:|--:|
| Sequential | 6.5 | 6.6 | 0.08 | 0.08 |
| The review's: a comb above two long rows | 115 | **8.1** | 2.58 | **0.18** |
| A comb above short rows | 102 | 9.5 | 1.20 | 0.12 |
| Teeth of 32 rows | 32 | 8.2 | 0.39 | 0.11 |
| Teeth of 52 rows, just too heavy for a comb | not run | **23.1** | not run | **0.28** |
| Runs of four teeth, just too short for a comb | not run | 21.7 | not run | 0.27 |

The review's own program went from 1,293 bytes for each real row to 90. Its rows average 1.3 KB. The worst full block now adds 0.56 MB, and an honest
one 0.16 MB (*computed* from the last column).

**This bounds memory by the rows, and does not bound the rows.** A member who fills every block with the worst keys uses up 975 MB in about 1,700 blocks,
and with ordinary keys in 6,000 (*computed*). Only a quota stops that. A quota can now count rows and bytes, and ignore keys.

## The options

Only the first was built. The verdicts on the others are from reasoning.

| Design | Verdict |
|---|---|
| **Store a run as one unit with a hole** | A comb is made during the merge and never changes, as an image is. Saving, cleaning and recovery treat it as one more record |
| The same, only for segments with no base (under 32 rows) | Teeth of 32 rows would still cost 32 bytes a row, and more with tiny teeth between them |
| Let any part of the crown leave memory | It alone would remove `TooLittleMemory`. But a save would have to replace nodes that later versions share, whose records it has just removed. A start would have to read every parked part to find the free blocks. And execution could not charge for a read that depends on one server's memory |
| Cut segments by key ranges, so that none is light | It changes roots and proofs for honest data, and replies are already near their limits. One insert could shift every cut along a comb |
| Charge work for each new node | It only slows the attack. To bring it down to the honest rate, a node of 500 bytes would have to cost 6,000 units. Every honest split makes one, so honest writes would cost twice as much, and 5,000 would no longer fit in a transaction. The attack would be about 33 times slower (*computed*). Memory would still be 200 times the honest amount for each stored row, so a quota on rows would not bound it |

## Wrong guesses

**That honest keys make no combs.** With four links as the least, 120,000 ordinary writes to a table of 4M rows, with its load, wrote 2,400 combs, all in the index
on `magnitude(amount)`. All but 80 had exactly four links. So the least is five, which raised the worst case from 20 bytes a row to 23.

**That one image would do.** In the first sketch, a comb's seals and rows were one image. Then 40 rows of 6 KB, placed near the top of an index,
would have made every other member's write read 240 KB. The seals are now an image of their own, and a new comb's are put in the cache at once.

**That the charges could be generous.** The first prices were up to ten times the cost. But a member can put combs on the paths to other members' rows, so a high price
is an attack too. They were lowered, and a change inside a comb now pays for its heaviest side and not for all of them.

## What it costs

`troth measure` at 4M rows, with a release build under Valgrind, and the same seed for old and new:

| | Sequential ids | Random ids |
|---|--:|--:|
| Instructions for 20 blocks of 5,000 writes and their saves | +0.6% | +0.7% |
| Instructions to prove 400 queries of each class | +0.8% | −0.1% |
| The file's size after those blocks | +0.03% | −0.01% |
| Reply bytes of each class, at p50 and p99 | the same | the same |

Most of the added instructions are in the forecast of work. At 4M rows with random ids, the review's inserts, updates and deletes cost exactly the units that they did.

We aimed eleven kinds of transaction at seven shapes of comb, with a cache of 16 MB. The worst took 427 ns for each unit, and none took over 130 ms. Four minutes of the
[search for costly transactions](2027-01-05-work-units-bound-time.md) tried 168 cases, and the worst took 246 ms.

A look-up below a long comb is now cheaper than it was, since it skips the comb by its prefix. A write there costs more units than it did:
about 220 below 40 tiny teeth, where it was 44, and 900 below 40 teeth of 6 KB.

## A charge depended on a server's history

Combs must be the same after a state sync, so we compared everything that execution charges by between a trie that blocks had made and one that was loaded.
The comparison failed on ordinary keys too. A run stores a *fork* for its first row, which means nothing and was left as it came. Its varint could take one byte or two, and entering a
segment costs one unit for each KiB of its run. So two honest servers could charge a scan differently by one unit, and disagree about a transaction that
was exactly at its limit. That fork is now written as zero.

## Tests

A third of the trie's random cases now have a writer who makes combs. That covers the reference for roots, torn and lost writes, damage in every block, bulk loads and concurrent saves.
The combs themselves are compared with a second, plain statement of their rule. One longer run of 600 cases for each test (90 for damage and for threads) passed.

Of eight planted bugs, six failed a test and one hung it. The eighth, a scrub that skips a comb's spine, passed, and has a test of its own now, which fails with that bug.

An independent review added a [comparison of work and roots](../crates/database/tests/hand_made/combs.rs) between a validator that executes every block and one that restarts,
parks its tails and state-syncs. It found no difference.

## A look-up paid for a comb only once

A look-up was charged for opening a comb once in a block, as if the comb then stayed cached. The review took turns among 250 combs with keys of 116 bytes, which a cache
of 19 MB cannot hold. One transaction of 10,869 look-ups then took 3.8 s of CPU time for 326,000 units, or 11,600 ns a unit.
Now a draft keeps the combs that it has paid for open, up to 1 MiB of seals, and pays again for any that it has released. Reading ahead, which nobody pays for, skips combs.

The first fix kept only the last comb open, and was an attack itself. With 57 rows around each of two funds, one member put another's funds in combs, and a transaction
of 5,000 entries that took turns between them went from 345,000 units to over the limit. Even before that fix, each entry paid 36 more units to read its fund's comb.
That read is now charged once for each key.
