---
area: storage
summary: Decoding was all that packed images had added, and is now done in vectors; a popular scan's proof is kept until its subtree changes; the aims for a capped query and a row are still missed
---
# Where a query's and a row's time goes

## The problem

[Packed images](2027-01-10-packed-images.md) made the benchmark's queries 16% dearer and a row 12%, and nobody knew why. A query with memory capped should take 170 µs, and a row a quarter less than in 6d5503c6.

## Why packing cost so much

The earlier profile gave shares of the whole of `troth measure`. But over half of that process is the verifier, which its figures leave out. Counted by call stacks, decoding was **17% of proving and 16% of a row**, which is all of the loss.
These are from one profile of the mix on 4M rows, in the profile `daily` with frame pointers, on a crowded machine.

| Share | Of proving | Of a row |
|---|--:|--:|
| Unpacking integers, and making rows of them | 5.4% | 10.3% |
| zstd, and finding where each text ends | 6.8% | 5.5% |
| Reading an image's codes, and listing a page's rows | 5% | under 1% |

Two thirds of a row's decoding were of whole bases, for folds and updates. A quarter was for the first write to a parked tail.

## What was built

**Rows are decoded by columns.** Each column's varints are made for eight rows at a time in vectors, so that writing a row takes one store and one addition for each. Integers of up to 56 bits take one load with no check of bounds,
and the ends of texts are found 64 bytes at a time. Against zstd's own time in the same profile, this part became 2.8 times as quick. No stored byte changes.

**A scan with a limit keeps the lower part of its proof,** from the second time that it is seen, for as long as the least subtree that holds its rows has the same seal. [subproof.rs](../crates/database/src/prove/subproof.rs) has the mechanism.
The hash of 48,000 replies under writes was the same with and without it, and a test compares the two byte by byte.

## What each change gained

Release builds ran `troth measure --from DIR` on 4M rows with random ids, at 4,167 queries a second, for 4 to 8 s after a warm-up of 4. The four ran side by side on 8 cores each of a quiet AMD EPYC, three times, and changed cores each time.
The last three were one build with switches, which was not kept. The host slowed the third round.

| µs, in the three rounds | 6d5503c6 | Before | With the decoder | And with memos | Against 6d5503c6 | Aim |
|---|---|---|---|---|---|---|
| A query, `--cache 8 --rows-per-s 100` | 131, 146, 165 | 172, 189, 217 | 164, 185, 208 | **148, 162, 182** | +10 to 12% | +15% |
| A query, `--cache 200` and 5,000 rows a second | 81, 96, 109 | 100, 112, 127 | 96, 107, 122 | **93, 105, 118** | +9 to 15% | none |
| A row in that run | 134, 155, 154 | 159, 172, 189 | 151, 168, 178 | **151, 170, 179** | +10 to 17% | −25% |

The decoder saves a query 2 to 5% and a row 2 to 6%. Memos save a further 10 to 13% with a small cache, and 2 to 3% in the mix. **Only the aim for cold queries is met.** Most of what is left of packing's cost is zstd. A loaded row still takes 149 bytes.

**A capped server showed no gain.** `scripts/measure-server capped --seconds 6` on 45M rows took 287, 345 and 375 µs before, and 304, 349 and 348 after, in turn. No request failed, and no answer was wrong.
Its p99 was 26 to 178 ms before, and 34 to 105 after. So short a warm-up leaves the caches and the memos cold, and the runs drifted by more than the gain that was expected. A server also already shared proofs under one header, which `troth measure` does not.

## What failed

The figures here are from a scratch program that proves the benchmark's queries on one thread between blocks. Each pair ran side by side, once, on a crowded machine.

- **Leaving the vectors to the compiler** gained a fifth of the decoder's time. It kept the loop that makes varints scalar.
- **Memos in the cache of segments gained 1%.** That cache gives a memo of 4 KB no longer than a base of 50. The commit "Keep a popular scan's proof until its subtree changes" has that design.
  With 14M rows, 40 MB of cache and few writes, a fifth of the cache for memos alone took `page` from 127 to 56 µs, and the mix from 191 to 170. `free` became 6% dearer, since the segments have less room. An eighth was chosen, and not tuned.
- **Memos of totals and of whole scans** made those classes 17 to 30% dearer. They have no search to save.
- **Memos gain little while all queries ask about a month that is written at the peak,** as with under 8M rows. They are for the older half of the queries.

## What stands in the way

**A query.** This is one validator with 20M rows and 1,800 MB, which took 3,000 queries a second from real visitors before these changes. Its machine was overloaded, so only the shares are *measured*. The µs are those shares of 230, which a query took before packing. No profile was taken after the changes.

| Part | Share | µs | Roofline |
|---|--:|--:|--:|
| HTTP, admission, the runtime and copies | 23% | 53 | |
| TLS | 11% | 26 | |
| The kernel's sockets | 8% | 18 | |
| Time readings and consensus | 4% | 10 | |
| **Serving** | **47%** | **107** | 76 to 101, for static replies |
| Planning, searching, and writing the proof | 23% | 53 | 35, when warm |
| Reading images | 4% | 10 | |
| Opening bases: their codes, their branches' hashes, and the cache | 8% | 17 | |
| zstd, and the ends of texts | 6% | 14 | |
| Decoding rows | 6% | 13 | |
| Hashing pages | 7% | 16 | |
| **Proving** | **53%** | **123** | 35 |

No function had over 4%. The roofline assumes a warm proof, but `mine`, `free` and `row` hardly ever repeat, and are about 70% of proving. To reach 170, nearly all the 70 µs of opening cold segments would have to go.
That needs more memory, or a stored seal for every node and texts that can be read one at a time, which cost the disk that packing saved.

**A row.** This is one database in the mix before these changes, in the same profile as the first table.

| Part | Share |
|---|--:|
| Decoding packed images | 16% |
| Changing tails and bases, with their summaries and hashes | 35% |
| The interior's new branches, and the rest of merging | 13% |
| Statements, routes and reading ahead | 16% |
| Saving, of which over half is LZ4 | 11% |
| Freeing old nodes, and the rest | 9% |

The allocator is about 4% across those, and not the 14% of an earlier profile of a whole validator. Hashes and a signature would take 15 µs. The rest follows from the rule of a trie's shape: each of a row's tries
gets a new path of summaries, and every 32nd insert hashes a whole base again. A quarter less needs another rule, and so other roots, or a profile-guided build, which [crashed the compiler](2027-01-08-cheaper-misses-under-the-cap.md#what-failed) and was not tried again.
