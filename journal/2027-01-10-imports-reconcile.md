---
area: imports
summary: A statement is compared exactly with its account's rows and held to its balances, and matching by likeness is deleted
---
# Imports reconcile

## The problem

Of 400 random pairs of overlapping exports, Troth 0.2.1 left 92 wrong with exit code 0, and 42 more after a truthful answer.
An import could only add, so no answer applied a correction. And it matched by likeness, so each threshold had cases just below it.

## The design

**Which rows are an account's.**

| Option | Verdict |
|---|---|
| Tables of accounts and statements | Donors could prove that an account was reconciled. But every running network would need a proposal, and every older row an adoption. |
| The mapping's constants alone | A fund's typed rows and its second account would be missing from every statement. |
| The home's records | A second computer would know nothing. |
| **A made id that can be made again from its row** | Chosen. It needs no schema and no rules, and it finds the rows of every release from any home. It costs about 100 hashes for a row of another account. |

An id that is made from a reference cannot be made again from its row, so such a file is no statement. Its lines are found by their ids.

**The opening balance** is what shows a change before a statement's first line. The model that preceded this compared it with the ledger's sum.
That works only for an account that began at 0, and reads the whole account. So the home remembers each day's closing balance. The price is that a home which has imported nothing cannot make this check.

**An answer names a height.** A hash of the plan would go stale with the import's own first transaction. A height and a hash of the file stay good through kills and from any home, and cover no row that changed later. `--add-all` can be repeated for the same reason: it disregards only the rows of that height.

**Two homes.** Ids made from tidied texts would collide in the table, but Troth 0.2.1 would then not find those rows, and a reworded export would not collide. So each transaction reports a read of the rows that were compared, and they go one at a time.
A read names only a height, and another import can commit later in the block of one's own last transaction. So the range also asks for a later `_since`.
A fund that takes gifts all day could abort its own statement for ever. The range therefore names the file's own times if there are at most 256, and an import drops its guard after three plans that only unrelated writes overtook.

**Closed books.** A reversal's id is made from its entry's. That tells it from one that staff made, whose entry still stands for its line. A correction in a closed period is dated today and keeps the id of its true date, by which later statements find it.

## Figures

`TROTH_SEED=10000 TROTH_SEEDS=440` of `import_pairs`, once, on seeds that had not been run before. Right means the account's count and sum.

| The second export, 20 of each with balances and 20 with a total | Asked, with balances | Asked, with a total | Wrong, unasked |
|---|--:|--:|--:|
| Unchanged; reordered | 0; 0 | 3; 3 | 0 |
| All reworded; one reworded; an amount; another label | 20 each | 20 each | 0 |
| A date corrected | 18 | 19 | 1 |
| A line withdrawn | 20 | 19 | 1 |
| A line posted late | 12 | 15 | 0 |
| A split day | 0 | 20 | 0 |
| Cut between lines | at the next statement | 20 | 0 |

None was wrong after an answer. Both wrong pairs had no balances. A rough calculation expects 2.6 such pairs in 400, so about one run in four will have more than 3.
Asking whenever the last stored day gains a line would lower that to about 1.7, but would question every export that follows one taken at noon.

Statements of 20,000 and 80,000 lines took 50 and 56 MB, and 60 and 54 MB to compare again from another home. The machine was too busy for times, so the cost of sending one transaction at a time is not measured.

## What did not work out

The importer went from 10,608 lines to 10,297, without tests. The aim was 1,000 fewer. About 1,900 went, but balances, reversals, the guard and the questions took more than was expected.
The reader's checks for totals, cut values and half-converted columns, about 670 lines, are still all that protects a file with ids of its own, so they stay.

A file with references now asks whenever a new line equals a row under another reference. That replaces most guessing of spellings, and costs a question where two sources have equal gifts on one day.
The first check of balances in any order ignored days and took an amount of 0 for fitting anywhere, so it passed an uncomputed formula on the last line. Its own test found that.
