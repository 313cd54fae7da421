---
area: proofs
summary: A Patricia trie of summaries, with amount and time interleaved in the key
---

# The index: a Patricia trie of summaries

**Decision.** Every table lives in binary Patricia tries whose nodes commit to a summary of the rows below them.
Openhand's audit index is keyed by `(fund, kind, month(at), interleave(magnitude(amount), at))`.
Figures were measured on 2027-01-04 with [experiments/index](../experiments/index/README.md), unless marked.

## The problem

The audit query, "every payment over 1,000 from fund 7 last March", has two ranges: amount and time. A sorted tree
serves one. For the other, the server must show every row that it leaves out, or the phone cannot know that the answer
is complete. A byte model put that at about 10 times the result for an index in order of time, and 138 times at p90
when the threshold and dates are free (computed). We found no system that proves such a query at close to the size of
its result and at interactive speed ([prior-art.md](prior-art.md)).

If each hash also covers the least and greatest value of each column below it, a subtree that cannot match is sent as
one hash and one summary. That alone brought 10 times down to 3.5 (computed). The rest depends on the order of the
rows and the shape of the tree, so we measured those.

## The options

500M generated rows; 2,000 funds drawn Zipf(1); 60 months; 1,000 proofs of each kind. A row is 60 bytes, a sealed
subtree about 57, and no header is counted. "Month" is the audit query. "Free" is any threshold in any 1-90 days.
Their whole results are 33 / 954 KB and 26 / 7,585 KB.

Cells are **KB beyond the result rows, median / p99**. Every key starts with (fund, kind).

| Rest of the key, in a Patricia trie | Month, all rows | Month, 100 largest | Month, count and sum | Free, all rows | Free, first 100 by date | Nodes re-hashed for 5,000 rows |
|---|---|---|---|---|---|--:|
| time | 85 / 2,418 | 31 / 59 | 111 / 3,212 | 63 / 8,228 | 10 / 44 | 19,164 |
| amount | 860 / 29,327 | 170 / 280 | 886 / 30,114 | 707 / 50,980 | 704 / 51,306 | 79,204 |
| month, amount | 1.4 / 1.5 | 1.3 / 1.5 | 2.0 / 2.4 | 14 / 2,437 | 14 / 2,542 | 67,272 |
| 1-2-5 band of amount, time | 4.4 / 8.2 | 4.9 / 8.9 | 5.7 / 11 | 10 / 1,048 | 6.3 / 11 | 31,413 |
| month, log2(amount) interleaved with time | 1.8 / 8.6 | 1.8 / 2.5 | 3.6 / 16 | 5.3 / 68 | 4.1 / 41 | 49,475 |
| **month, 1-2-5 magnitude interleaved with time** | **1.4 / 1.4** | **1.8 / 2.5** | **1.6 / 1.6** | **5.3 / 64** | **4.0 / 39** | 48,729 |
| that key in a balanced binary tree | 5.8 / 7.6 | 5.8 / 7.3 | 6.8 / 8.7 | 12 / 115 | 9.5 / 73 | 55,890 |
| that key in a B+-tree of fan-out 16 | 20 / 26 | 19 / 24 | 23 / 30 | 34 / 254 | 28 / 171 | 19,339 |

Making 70% of amounts round, so that many tie, changed little for the chosen key. With real SHA-256 hashes and the
trie in memory, the 100 largest with their total took 12 µs to prove and 40 µs to verify at 10M rows, and 20 and 45 µs
at 100M.

## Wrong guesses

- **A Merkle B+-tree**, binary inside its pages and keyed by band and time, was what our reading recommended. With the
  same key, a balanced tree costs 4 times the trie's bytes on the audit query. It splits wherever the count says, so
  both ends of a range cut through a subtree at every level.
- **(month, amount)** looked ideal until dates stopped following the calendar: 2.4 MB at p99.
- **A binary logarithm** put 1,000.00 inside a subtree, which cost 6 to 10 times more at p99 on the audit query itself.
  People choose thresholds like 100, 200 and 500, so the scale now has its edges there.

## Why this one

- In a trie, a fund, a month and a round threshold each fall on the edge of a subtree. Interleaving the bits of two
  columns makes it a quadtree, so neither range is favoured.
- Each of the four keys without interleaving has a query that costs it a megabyte or more. The chosen key's worst is
  113 KB, for a free total at p99.
- A trie's shape depends only on its contents. Nothing is rebalanced, a bulk load gives the same root as single
  inserts, and subtrees can be hashed in parallel.
- The verifier needs only hashes and summaries, never keys. A badly chosen index costs bytes, never truth.

The price is 2.5 times as many nodes to re-hash as in order of time. Also, a writer chooses keys and so can deepen a
path, though only to the key's length in bits.

## Limits of the measurement

- The two balanced trees pruned by summaries alone. Separator keys would narrow their gap.
- Summaries covered four columns and one height. More columns cost more; coding them against their neighbours, less.
- Amounts were positive, months had 30 days, and rows arrived in order of time.
- Disk, history and the index by donor were not modelled. That index scatters its writes, so we expect it to cost the
  most: about one page read and rewritten for each row.
- These are the experiment's figures, not Troth's.
