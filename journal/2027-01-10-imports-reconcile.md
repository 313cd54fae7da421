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

## An independent review

It read the code, and ran random accounts through six exports each: open and closed books, newest first, two columns of amounts, workbooks, times of day, two homes, kills, and first rows from Troth 0.2.1. What it found replaces what is said above where the two differ.

| Found | Now |
|---|---|
| A closed month's correction was sought only under the file's first 257 times and 16 occurrences. If it had a time of day or many equals, a later withdrawal left it standing, with exit code 0. | It keeps its time of day, and is found by the version of the reversal that was written with it. |
| A late gift as large as the first day's sum made the opening balance look like a split day, and that day was stored again. | Only the last known day can be split. |
| An import that had dropped its guard could double another home's rows, with exit code 0. | A statement then compares again at its end, and offers `--replace`. |
| A file with references was asked about every equal gift. `--leading-zeros same` had become an answer to that too, so a script that always gave it lost real gifts. A corrected amount under `7` was stored beside `007`. | The spellings of references are back, since a hash that matches is proof and no likeness. Other equal lines are stored with a note, unless three different ones make up whole days. |
| After another home's correction, a remembered balance was stale, and `--replace` was refused. | Each balance has the height at which it was seen. |
| A correction that a killed run or another home had just made got the next one rejected. | The guard also covers the id of a reversal. |
| A closed day of over 400 changes could not be replaced. | Its lines and reversals are mixed evenly. |

Each has a test. All but the last were seen to fail on the earlier code, and that one failed by hand. Of 18 tests of replacements and of two homes, 17 fail on Troth 0.2.1. The other shows that a busy fund cannot keep its statement out.

**The pairs.** Seeds 77000 to 77439 left 4 wrong unasked, which is one too many. All had a corrected date and no balances.
So a line that is new on the last stored day is now asked about if a row of the four days before the line, and before the statement, differs from it only in its date. That only asks, and never pairs them.
Those seeds then left 2 wrong, and the new seeds 91000 to 91439 left 1. None had balances, none was wrong after an answer, and no unchanged or reordered pair with balances was asked about. Some seeds will still leave more than 3.

**One transaction at a time.** 20,000 lines with references or text keys took 15 transactions in 2 blocks on Troth 0.2.1, and take 14 or 15 in as many blocks now, on one server. This stays, since 0.2.1 doubles the lines that two homes spell differently and send at once.
Guarding only the first transaction would let a second home in between two rounds, and guards on separate days would conflict wherever two batches share a day.

**The size.** Counted as all source files but those of tests, the importer had 10,647 lines, then 10,327, and has 10,740 now. So it is no shorter.
The checks for totals, cuts, joined exports, compact times and half-converted columns all still protect files that need no control total. A statement needs the first of them too, since a balance brought forward on its first line fits the running balance.
