---
area: proofs
summary: What exists already, how fast it is, and 20 forgeries that a verifier must refuse
---

# Prior art

What we read and ran in January 2027, before designing. Claims are marked *read* (in the source named; for most papers,
only the abstract and opening), *second-hand*, *recalled* (not checked), *computed* or *measured*.
`owner/repo#N` is a thread on GitHub.

## Systems

We found none that proves a query with two ranges at close to the size of its result, at interactive speed, under
Byzantine agreement.

| System | What it offers | Why it is not enough |
|---|---|---|
| FalconDB (SIGMOD 2020) | Our nearest ancestor: servers hold the data, clients hold headers with a digest (read) | Proofs come later, on challenge (recalled), and take seconds to hours (second-hand). We found no figure for its throughput |
| IntegriDB (CCS 2015) | Ranges on several columns, joins and sums, in proofs of a few KB | Proving takes up to a minute at 100,000 rows (read); set-up took 7 hours for a table of 30 MB (second-hand) |
| vSQL (S&P 2017), Proof of SQL | General proofs of SQL | The prover's work grows with the table (recalled): 3,851 s for TPC-H Q6 in vSQL (second-hand) |
| Dash Platform (GroveDB) | Proven ranges, counts and sums under Byzantine agreement: the closest in use | One range in a query for rows, and 100 rows a page (read, May 2026) |
| immudb | Proofs of one key, row or transaction | None covers a scan (read), so a row can be left out |
| Azure SQL Ledger, Amazon QLDB | A ledger that one operator keeps | The first verifies by rescanning everything; the second indexed only equality, and closed in 2025 (read) |
| CometBFT with ICS23 | A light client that skips headers | Proves only one key or its absence, and a block's state only in the next header (read) |

What we took from others:

- The client repeats the server's search over a pruned copy of the structure (Martel et al., Algorithmica 2004; read).
- While the signers stay the same, a week offline costs one header (CometBFT; read).
- A floor on the height does not protect a phone that has been asleep (dashpay/platform#4167; read). One signature over
  a Merkle tree of nonces gives many clients the time (Roughtime; read).
- An addition that reveals only success or failure need not conflict (Aptos, AIP-47; read). Without that, the busiest
  fund takes about 630 of a block's 5,000 rows, and all but one abort (computed).

## Structures

Bytes sent for each byte of result, at the median, for fund 7 at the density of 500M rows (computed by
[proof_model.py](../experiments/index/proof_model.py); 6 and 60 queries, one seed). Keys start with (fund, kind).

| Rest of the key, in a balanced binary tree | A month, over 1,000.00 | Any threshold, 1-90 days (p90) |
|---|--:|--:|
| time, with no summaries | 9.81 | 10.22 (138) |
| time, with the greatest amount | 3.47 | 3.50 (6.9) |
| month, amount | 1.02 | 1.40 (2.4) |
| 1-2-5 band of amount, time | 1.04 | 1.30 (1.8) |
| a k-d tree, which must be rebuilt to change | 1.05 | 1.06 (1.6) |
| a priority search tree | 1.95 | 1.94 (2.1) |

From textbook bounds (recalled) we set aside range trees (n log n space), R-trees (no worst case, and hard to keep
deterministic), accumulators and SNARKs (proving is linear in the data), and Verkle trees (slow to prove, and they save
only the 2 KB path). This model favoured a B+-tree. Measuring overturned that: see [index.md](index.md).

## Forgeries that a verifier must refuse

Most of these are faults that were found in real systems.

| # | Attempt | Precedent |
|---|---|---|
| 1 | Put rows in a field the hash ignores; give children to a pruned node | BNB bridge, IAVL 2022 (second-hand); dashpay/grovedb#853 (read; an audit finding) |
| 2 | Send a false value beside its true hash; send two copies that differ | dashpay/grovedb#553; ava-labs/firewood#1896 (read) |
| 3 | Pass a leaf as an inner node or the reverse; hide a node inside a user's key or memo; shift field boundaries | Dragonberry needed only the suffix of one stored key (read in Zellic's ICS23 audit) |
| 4 | Drop the first, a middle or the last row; prune a subtree that overlaps the query | dashpay/grovedb#519; ava-labs/firewood#2064 (read) |
| 5 | Prove absence with a cut-short path or the wrong branch | ava-labs/firewood#1950, #1881 (read) |
| 6 | Claim "empty" or count 0 to reach an early return; send an empty proof | dashpay/grovedb#646 (read) |
| 7 | Use a bound that is a prefix of a key, an open bound, > for >=, a band or month edge | ava-labs/firewood#2138, #2146 (read) |
| 8 | Reverse the direction; permute rows before LIMIT; end a page early | dashpay/grovedb#863, #854 (read; audit findings) |
| 9 | Carry options, limits or an older proof version in the proof | dashpay/grovedb#647 (read) |
| 10 | Move value between sibling sums; alter a pruned node's count or bounds; overflow or go negative | Maxwell sum tree, ePrint 2018/1139; dashpay/grovedb#656 (read) |
| 11 | Answer from another index, table, schema or query; steer a join's second half | dashpay/platform#3740 review, #4549 (read) |
| 12 | Give a valid proof whose root is never tied to a signed header, above all on write receipts | dashpay/platform#3872 (read) |
| 13 | Give an MMR index past the end, an unused leaf, or bagged peaks as one peak | Hyperbridge, April 2026; Herodotus review (read) |
| 14 | Rewrite history in a consistency proof's unchecked middle | immudb CVE-2022-36111 (read) |
| 15 | Change the server or chain identity so the client forgets its state | immudb CVE-2022-39199 (read) |
| 16 | Send trailing bytes, deep nesting, huge lengths, counts that wrap | dashpay/grovedb#593, #598, #481, #588 (read) |
| 17 | Repeat a signer; use a wrong epoch, chain or vote type; a rogue BLS key; a quorum short by one | (recalled) |
| 18 | Pair a valid signature with another signer's address to skew time; alter any unsigned field | CometBFT CSA-2026-001 (second-hand); ASA-2024-009 (read) |
| 19 | Replay an old header, also on first run and after restart; mix heights across pages; date a header in the future | dashpay/platform#4167 (read) |
| 20 | Grind keys or amounts to widen nodes or defeat pruning | atproto tree attacks (read) |

Honest proofs must also always pass: ava-labs/firewood#2145 failed on an empty range. Firewood's fuzzers caught holes
that its unit tests had missed (read, #1950 and #2138), so forge well-formed proofs and compare with a plain scan.

## Peers, measured

PostgreSQL 15.18, GroveDB 3.1.0, `jmt` 0.12.0, NOMT 1.0.5 and Proof of SQL 0.131.2, on Openhand's entries with 40 funds
drawn Zipf(1), on 2027-01-04. The programs are not kept here. The machine was a 2.3 GHz Xeon that had other work, and
repeated times moved by up to 35%. Data was in memory. No figure includes consensus, headers or a slow client.

- **Q1:** a fund's payments over 1,000.00 in a calendar month.
- **Q2:** the same in 1-90 days, over a threshold from 100.00 to 10,000.00.
- **Q3:** the count and sum of a fund's payments in a calendar year.
- **Q4:** one row by id.

Figures are means of 2,000 queries (2-3 for Proof of SQL), whose counts and sums all matched a plain scan. A result is
27 bytes a row plus its memo. Pairs are **1M / 10M rows**.

| Peer | Query | Rows | Result, bytes | Sent, bytes | Sent / result | Server, ms | p99, ms | Queries a second a core | Verify, ms |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| GroveDB | Q1 | 22.8 / 230 | 1,348 / 13,573 | 2,650 / 15,829 | 1.97 / 1.17 | 0.14 / 0.79 | 0.33 / 2.0 | 7,010 / 1,270 | 0.050 / 0.35 |
| GroveDB | Q2 | 59.2 / 589 | 3,494 / 34,706 | 7,779 / 61,865 | 2.23 / 1.78 | 0.41 / 3.7 | 3.0 / 37 | 2,460 / 270 | 0.17 / 1.7 |
| GroveDB | Q3 | 2,585 / 25,866 | 16 | 614 / 617 | 38 / 39 | 0.032 / 0.031 | 0.06 / 0.07 | 30,900 / 32,400 | 0.009 |
| GroveDB | Q4 | 1 | 59 | 1,446 / 1,673 | 24 / 28 | 0.084 / 0.13 | 0.14 / 0.23 | 11,800 / 7,800 | 0.016 / 0.020 |
| PostgreSQL | Q1 | 22.8 / 230 | | no proof | | 0.14 / 0.27 | 0.26 / 0.73 | 20,300 / 5,440 | |
| PostgreSQL | Q2 | 59.2 / 589 | | no proof | | 0.20 / 0.64 | 0.78 / 5.5 | 10,200 / 1,910 | |
| PostgreSQL | Q3, index scan | 2,585 / 25,866 | | no proof | | 0.49 / 4.2 | 1.2 / 14 | 2,400 / 265 | |
| PostgreSQL | Q3, summary table | 2,585 / 25,866 | | no proof | | 0.11 / 0.10 | 0.22 / 0.19 | 36,300 / 36,000 | |
| PostgreSQL | Q4 | 1 | | no proof | | 0.092 / 0.11 | 0.16 / 0.15 | 27,200 / 22,900 | |
| jmt | Q4 | 1 | 59 | 1,440 / 1,661 | 24 / 28 | 0.026 / 0.032 | 0.04 / 0.06 | 38,900 / 31,200 | 0.007 / 0.008 |
| NOMT | Q4 | 1 | 59 | 802 / 912 | 14 / 15 | 0.012 / 0.014 | 0.02 | 86,800 / 71,800 | 0.003 |
| Proof of SQL | Q1, 1M rows, 4 cores | 13.5 | 802 | 18,008 | 22 | 143,000 | | | 11 |
| Proof of SQL | Q1, 100k rows, 1 core | 3.3 | 212 | 16,484 | 78 | 55,200 | | 0.018 | 11 |

| A block of 5,000 rows | Holds | Mean, ms | Worst of 20, ms | fsync | Disk, bytes a row |
|---|---|--:|--:|---|--:|
| GroveDB, one thread | rows, index, payment sums | 168 / 389 | 253 / 435 | no | 372 / 372 (390 / 386 uncompacted) |
| PostgreSQL, one core | rows, primary key, covering index | 27 / 37 | 29 / 77 | yes | 223 / 220 (without WAL) |
| jmt, one thread | rows by hashed id | 93 / 124 | 130 / 125 | no disk | |
| NOMT, four cores | rows by hashed id | 105 / 358 (median 94 / 185; root known at 24 / 25) | 309 / 3,520 | yes | 283 / 277 |

- **PostgreSQL** has a covering index on (fund, kind, month, amount). Only its figures include the network (loopback),
  which favours the others: they were called in process. Its times are from one client, and its rates from six. The
  upkeep of its summary table is not timed.
- **GroveDB** is shown at its best: a subtree for each (fund, kind, month), fully compacted, no old versions, and its
  quadratic batch check off. That layout is made for Q1, and Q2 sends whole months. This release, the newest published,
  predates the fix for forgery 2 (read, not reproduced).
- **`jmt` and NOMT** hash their keys, so they cannot prove that a range is complete. NOMT's means include one slow block
  in each run.
- **Proof of SQL** ran without a GPU, a mode that its README calls very slow. It claims under a second with one.

At full scale Q1 averages about 3,200 rows, or 190 KB. At 50,000 queries a second that is 76 Gbit/s before any proof
(computed), so pages and totals matter as much as small proofs.
