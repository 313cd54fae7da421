---
area: testing
summary: Hermitage, random transactions against SQLite, and a conflict check after 600,000 blocks
---

# Isolation and the rules, reviewed and tried

An independent review of conflict checks, guards, rules over sums and staff keys. The tests are in
`crates/lab/tests/isolation`. They use the client's own sessions, real blocks and real proofs, but no consensus;
`crates/cli/tests/troth/isolation.rs` repeats three anomalies between two `troth sql` processes and four servers.

## What the review found

No wrong commit, no way around a rule, no panic, and no difference between a leader and a voter. Six lesser faults, each
found by reading, and each now with a test:

| Fault | Mend |
|---|---|
| The check of `ORDER BY weight LIMIT 10` chose its index by the condition alone, and so visited every row written since | It goes by the order too |
| The history's index was chosen by the live rows. A table of one row cost 4,041 units after 2,000 blocks | Each era is judged by its own rows: 58 |
| Work that was refused still counted against the block, so one cheap `UPDATE` could close it | A transaction counts for at most its budget |
| A revoked key could be granted again, by any member, which would revive what its thief had signed | Revoked for good |
| A rule such as `sum(percent) = 100` also held for a group with no rows left, so no group could be deleted | An empty group is no group |
| A conflict on `troth_headers` named the block's first transaction, which had no part in it | It names the network |

## Stories

`hermitage`, `conflicts`, `loopholes` and `keys` are scripts of who runs what, and what must come of it. Each is told twice: with
a block for each transaction, and with as many in one block as the story allows. They cover G0, G1a, G1b, G1c, OTV, PMP, P4,
G-single, G2-item, G2 and the anomaly of a transaction that only reads.

## Random transactions

Two to eight clients take turns, a statement at a time, and blocks come between any two. The tables have ownership, a CHECK,
UNIQUE, a foreign key of two columns and two rules over sums; the indexes and the size of a page vary. SQLite has the same
tables with no constraints, and each rule is a plain query there.

| This | Must agree with SQLite in that |
|---|---|
| a read | it shows the state at the read height, with the transaction's own writes on top |
| a commit | replayed alone at its place, every read gives the same rows and no rule breaks; nobody wrote in what it read |
| an abort | the transaction it names committed after the read height, and changed the row it names, which was read or overwritten |
| a rejection | the replay breaks the rule that it names |
| a block | the tables are equal, versions included |

What a read covered is worked out from its SQL, never from the ranges that the client sent. For a page of a join, or a page
after the transaction's own writes, only an upper bound is worked out: a needless abort past the page's end would go unseen.

*Measured:* 3,000 cases, 449,376 transactions, no disagreement. 198,634 committed, 33,526 of them past a write to a table that
they had read. 62,501 aborted, 25,184 within their own block. 188,241 were rejected, 16,659 by a rule over sums. Of 455,014 reads,
17,757 were changed by their own transaction's writes. So were 14,506 in 1,000 more cases (149,805 transactions), run after the
change below, also with no disagreement.

    TROTH_SEED=10000 TROTH_CASES=1000 cargo test -p troth-lab --test isolation random -- --nocapture

**Can it fail?** We planted 20 bugs, one at a time. The figure is how many of the usual 64 cases failed.

| Bug | Cases | Bug | Cases |
|---|---|---|---|
| the history is not checked | 51 | a failed transaction's sums stay | 48 |
| live rows are not checked | 62 | a deleted row stays in its sum | 46 |
| the read height is one too high | 63 | sums forget the block so far | 10 |
| or one too low | 61 | guards do not see the block so far | 18 |
| the block so far is not checked | 55 | orphans are allowed | 58 |
| a page has no end | 20 | old rows' owners are not checked | 24 |
| a page ends one row early | 15 | a rollback leaves history behind | 64 |
| a page's totals end with it | 13 | a join's partners are not read | 46 |
| overwritten rows do not count as read | 21 | a join reads its whole table | 62 |
| the wrong winner is named | 63 | the rows behind its own update are not read | 0, then 4 |

The last was missed at first: by chance, a transaction seldom reads just where its update has moved rows. One in ten now does.

`by_hand` signs what no SQL would make: wrong types, missing columns, the ends of every range. After each block a voter must
reach the leader's root, and three queries must find no broken rule. *Measured:* 577,190 transactions in 24,000 blocks,
with no failure.

## The cost of a check

10,000 rows at first. Each block inserts and updates rows on both sides of every read. The figures are units of work, about one
for each node visited, beyond those of an empty transaction. *Measured*, with `TROTH_BLOCKS=600000`:

| Read, after this many blocks | 1 | 100 | 10,000 | 100,000 | 600,000 |
|---|---|---|---|---|---|
| one row by its key | 48 | 86 | 102 | 116 | 131 |
| a sum over one bin | 47 | 71 | 76 | 77 | 80 |
| a bin and a range of weights | 50 | 74 | 79 | 80 | 83 |
| the 10 heaviest | 44 | 48 | 51 | 53 | 54 |
| a join | 79 | 99 | 112 | 114 | 118 |
| a table of one row with a long history | 30 | 43 | 47 | 48 | 49 |
| a column with no index | 80 | 1,644 | 54,978 | 414,336 | over budget |

What growth there is comes from the depth of the tries. The test itself stops at 2,000 blocks, and the table of one row has since
gained a second index, to try the choice between them.

## Limits

- A read that no index suits costs as much as was written since, and past its budget it is rejected, not aborted.
- Solvency compares what a charity records. One that records a gift it never had, or reverses a payment it did make, can spend
  that too. The history shows the row and its key.
- `GRANT` asks for no proof that the member holds the key. A rival who sees the grant on its way can take the key first. The
  grant is then visibly rejected, and the phone needs a new key.
