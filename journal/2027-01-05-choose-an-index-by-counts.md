---
area: proofs
summary: An index is chosen by its key if that is plain, and otherwise by counts in the summaries
---

# Choose an index by its key if that is plain, and otherwise by counts

**Decision.** A scan takes the index that was plainly made for it, judged from the schema alone. If there is none, each index is
descended for a bounded number of nodes, and the counts in its summaries say how many rows it would leave to be read.
The code is `crates/database/src/choose`.

## The problem

The only statistics were the least and greatest values in each trie's root, with values taken to be spread evenly between them.
An independent review added one fund with the id 2^63 - 1, and one entry in it. Every fund then looked rare, so other members' queries
and guards scanned their whole fund. The guess also failed with no attacker, because payees' numbers lie far above donors'.

## Options

| Option | Outcome |
|---|---|
| Trim the extremes, or keep histograms | Not built. Trimming raises the attack's price from two rows to a few more. Histograms are new state that every server must agree on, and the summaries already are one |
| Open the largest undecided subtrees first, and count the rest as read | Not built. It is right for a range, but a few dozen nodes learn nothing of `charity = 7`, which is ruled out only far down |
| Always descend | Not built. A descent takes up to 80 µs, and the common queries take 5 to 55 |
| **Go by the key where that is plain; else follow 8 paths, each standing for the subtrees that it passed** | Chosen |

The choice is plain if the primary key or a unique key is pinned; or if an index's key gathers the rows by every tested column and gives
their order and totals; or if only one index can rule out any row. The benchmark's six classes of query and the solvency rule are all plain, and so is
every foreign key's look-up of its parent.

A descent opens at most 512 nodes in a trie. It opens no subtree of under 512 rows, so that it need not read the disk; in a table of under
32,768 rows it goes down to a 64th of the table. Execution pays for each node, and counts in the state before the block.

The first version went on opening subtrees in which every summarised condition already held. That taught it nothing, and a conflict check
cost 144 units where it now costs 66. A test of how that cost grows caught it.

## Figures

Measured on 2M generated entries, in bytes of proof. The last four rows are on 1M, with `charity`, `category` and `country` summarised and a third index
on `(kind, country, category, interleave(magnitude(amount), at))`.

| Query | Before | After |
|---|--:|--:|
| `fund = 0 AND party = 4711` | 11,877 | 11,877 |
| The same after the two extreme rows (the review: 31 MiB) | 32,757,892 | 11,884 |
| The review's guard after those rows, in work units | rejected at 600,000 | 150 |
| The same guard before those rows, in work units | 122 | 148 |
| `party > 0 AND party < 20000 AND fund = 77` (the review, on its own data: 17 MiB) | over 28,000,000 | 173,760 |
| `fund > 5 ORDER BY id LIMIT 50` | 13,954 | 3,439 |
| One charity's payments in a year, grouped | 5,923,354 | 26,984 |
| `id > 5000 AND id < 5500 AND fund = 0` | 127,238 | 27,218 |
| `amount > 5000000` | 459,353 | 104,673 |
| `kind = 'payment' ORDER BY id LIMIT 50` | 49,994 | **114,662** |

Of 64 such comparisons, only that last one got worse. For 2,000 questions of each of the benchmark's classes, the replies' total size was the same to the byte.

## What is not done

- With a limit, the wanted rows are taken to be spread evenly along the order. In the last row above they are not, since the first 2,000 entries are donations.
- A writer who adds as many rows as a plan saves can change that plan. So can one who stacks 512 nodes above a text key.
- One scan uses one index, so `fund = 77 OR party = 4711` still reads the table.
