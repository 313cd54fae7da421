---
area: proofs
summary: What an independent review, forgeries, fuzzing and mutation found
---

# Attacks on the verifier

An independent review, in January 2027, read the verifier, the prover and execution as an attacker would, and then tried
forgeries, fuzzing and mutation. **It found no way to have a wrong, partial or repeated answer accepted, and no panic.** It
found several ways to make a phone or a server work far harder than its budget. Times are *measured* in a test build, on a
machine that had other work.

The tools are in `lab::forgery`. Its `Insider` builds every trie again from the rows, proves a query with any index, cut and
last row, and holds whatever a phone accepts to a plain scan that uses no summary. That scan shares with the verifier the truth
of a condition for one row, the order of rows and the adding up; the comparison with SQLite tests those.

## What it found

All came from reading. Fuzzing added nothing, and could not have: each needs a large input or a large row.

| Who | Attack | Cost before | Mend |
|---|---|---|---|
| server | one 4 MB bound under 60,000 branches, each of which hashes it again | 250 GB to hash (*computed*); stopped after 30 s | a long seal counts as several nodes |
| server | a false catalogue of 200,000 slots, used before the root is checked | gigabytes (*computed*) | tables are bounded as they are decoded |
| server | a `last` of 8 million NULLs | 200 MB (*computed*) | the head of a piece is bounded first |
| server | one true, empty piece, cut along another index's column | a count of 1 KB became 1.1 MB at 200,000 rows: a full scan | the answer is started over |
| server | five true pieces with long cursors | honest servers refused the rest | the same |
| writer | indexed bytes full of 0xff | 61 KB to prove an absence | a bound is always short |
| writer | one 60 KB row, joined with 2,000 others | 120 MB from a reply of 100 KB | a join counts what it copies |
| writer | `LIKE '%aaa…b'` on a 60 KB row, found by its key | 4 s, and within its budget | patterns and long rows are charged for |
| writer | keys ground to a depth of 3,500 | 5 s for one INSERT of 500 rows | pages end by height too, and depth is charged |
| anyone | that pattern in a query; one long column sorted, grouped or linked hundreds of times | seconds, and 100 MB or more (*computed*) | bytes are budgeted by a scan's size; those lists are bounded |

The tests are `forgeries/costly.rs`, `hostile.rs` and `spoilers.rs`. Budgeting the search for a page's last row by bytes was
at first too strict: it made a query on 4 KB rows unanswerable, which the comparison with SQLite caught.

**Starting over** has since been [replaced](2027-01-05-a-costly-cursor-stays-with-its-server.md). No rule on cursors can stop the two attacks with true pieces: a cut that suits one index is bound to be dear in
another. Nor can a phone tell which piece did the harm. So an answer that fails after it has begun is tried f + 1 more times, each
with one server and 1 / (f + 1) of the budget. A query that is truly too costly now takes twice the budget to be refused, and
liars can still spoil one that needs more than that share.

**Left as it is.**
- Before a block is executed, pages are read ahead for its inserts, and that is not charged. Only the block's bytes bound it.
- A join compares every pair of rows with equal keys, and no budget counts the pairs that its condition drops.
- A writer who makes one row very long can have joins refused that start from that row.

## The twenty forgeries

`forgeries/named.rs` tries each of [the twenty](prior-art.md#forgeries-that-a-verifier-must-refuse) by number. These parts do not apply:

| # | Part | Why not, and what is tried |
|---|---|---|
| 13 | mountain ranges | There is none. The padded tree of tries is tried instead |
| 14 | consistency proofs | There is none: the past is rows. Old versions and headers are rewritten instead; `tests/current` damages lineages |
| 17 | a rogue BLS key; another epoch's committee | Signatures are not aggregated, and every epoch but 0 is refused. Keys of small order are tried |
| 19 | an old or future header | The client judges that, not the verifier. Its own tests and `tests/current` try them |

`forgeries/every.rs` takes 33 questions (rows, limits, totals, groups, joins, the past, all versions), each as a first page and a
second, over tables of up to 17 versions. It flips every bit of each proof, cuts it short at every byte, and seals, removes and repeats
every subtree. It seals each subtree of each whole index, and tries every place for `last` and for `end`.

## Fuzzing

With [cargo-fuzz](../fuzz/README.md), one core each, overflow checks on, and a limit of 512 MB. No run failed, and none passed 106 MB.

| Target | Minutes | Inputs | Target | Minutes | Inputs |
|---|--:|--:|---|--:|--:|
| `reply` | 30 | 37.1M | `sql` | 10 | 2.7M |
| `forgery` | 30 | 5.0M | `schema` | 10 | 10.1M |
| `answer` | 30 | 1.2M | `page` | 10 | 18.1M |
| `certificate` | 5 | 9.2M | `block` | 5 | 31.1M |
| `catalogue` | 10 | 25.1M | `network` | 5 | 18.3M |
| `request` | 10 | 39.8M | `memory` | 5 | 20.9M |
| `submission` | 10 | 17.1M | `saved` | 5 | 0.12M |
| `reading` | 5 | 8.8M | `csv` | 5 | 0.12M |
| `fork` | 5 | 1.0M | | | |

The three long runs came before time readings and transactions that read. Inputs were at most 16 KB. `saved` and `csv` go through
files, so they are slow, and their runs say least.

## Mutation

With cargo-mutants, against `lab`'s tests `forgeries`, `answers`, `vectors`, `hostile` and `current`, and `model`'s own. After tests
were added, only the survivors were run again. A mutant that makes a test run for ever counts as caught.

| Code | Mutants | Did not compile | Caught | Survive |
|---|--:|--:|--:|--:|
| all of `verify` | 525 | 81 | 432 | 12 |
| `model`'s judge, demand, order, totals, summary, proof and state | 306 | 43 | 259 | 4 |

A first run on `verify`, when it had 372 mutants, left 55, and one on `model` 12.

Most of those were in budgets and EXPLAIN, hence `answers/costs.rs`. Five mattered more, since none of those tests would have noticed: servers 10 and
11 being unable to sign; versions of one row tying in an order; a transaction's read set losing keys, or its own updates; and checked stamps
covering any nonce. One run showed no survivor at all, only because one test already failed. Check the baseline.

| Survivor | Why it is harmless |
|---|---|
| `>` as `>=` in `allow_memory`, `shrink_to`, `Batch::meet`, `Keys::condition` | an estimate of memory, off by one byte |
| the margins under `Request::BYTES_MAX` in `scans_for_last` and `OwnWrites::adapt` | they matter only for a request within about 100 bytes of the limit |
| three in EXPLAIN's threshold for "scattered" | only the wording of a hint, for proofs near that threshold |
| `is_totalling` as false, or inverted | the reader already holds rows back until its totals are whole |
| `Keys::condition` without its case of no keys | an empty list matches nothing too |
| `<` as `<=` in `resembles` and `Tally::merge` (two); the guard in `need_given` | they give the same result |

## The protocol

To see whether [docs/protocol.md](../docs/protocol.md) is exact, a second verifier of replies was written from it, in 270 lines of Python. It
agreed at its first run on the 55 cases then in the vectors, and on 30,320 more: the fuzzer's queries, with subtrees sealed in turn.
Its author had also written the document from the code, so this shows that the document is complete and true, not that it is clear. It
came before readings and lineages, and is not kept.
