---
area: imports
summary: The table decides which rows a statement speaks for, any row that may be a new line is asked about, and an import ends with a proof
---
# The ledger decides

## The problem

For the third time, ordinary imports doubled or dropped money and exited with 0. The importer decided what was already stored by three guesses, each of which could stay silent: the home's last balance hid a whole day, a foreign row's age excused it, and a column's type chose the date and the money.

## The design

**Foreign rows.** A row whose id cannot be made again is foreign. Before a line is added, a foreign row of its day, amount and kind raises a question, whatever its age. The hard part is not to ask a fund with two accounts at every import.

| Where the answer `new` is kept | Verdict |
|---|---|
| Nowhere | Every import of a fund with round gifts would be a question. |
| A flag in the home | It would settle all later questions, such as the one about a colleague's label. |
| The table: the account has a row beside an older foreign one like it | Built first. Of 96 seeded stories one ended wrong, since two equal gifts of one account look the same if staff have typed one. |
| That pair, confirmed by the bank's balances | Chosen. The account's own rows must explain that day's change. Where they cannot, the home must itself have been told `new`. Each computer is asked once. |

Even then the import asks if the day was complete or has lost a row, or if most of one transaction's rows are lines of the file. The answer `same` is not kept, since the doubt ends with the overlap. It is applied to the table as of the plan's height, or an import's own withdrawals would change which rows it covers.

**The opening balance.** The table cannot know the balance at which an account began, so the home still supplies one figure that the bank has stated. The stored rows lead from there to the statement's opening, and a split day is a run of transactions whose rows make up the difference.
Where a mapping's filters keep the rows from adding up, the height at which this home compared the morning serves in their place. A home that remembers nothing tries a start at 0, and otherwise asks.

**The chain of balances** keeps every reading that still fits, since a skipped line may or may not have moved the balance. Counting every such line would refuse a declined payment, and counting none would refuse a transfer.

**The proof** reads the account's rows again and compares count and sum for each day. It pairs nothing. It does share the reading of reversals and the test of an id with the comparison, and it leaves out the rows and lines that the comparison reports as adopted, edited or left.

## Figures

The importer had 10,780 lines without tests, and has 12,261. The guesses that went were shorter than the checks that replace them.

A statement of 100,000 lines on four servers, once each, with debug builds on a machine whose load was over 100. Only the client's processor time means much. The later build was from before the last three small changes.

| | Before | After |
|---|--:|--:|
| First import | 7.4 s of processor, 21 s in all | 7.8 s, 19 s |
| The same file from a second home | 7.4 s, 13 s | 12.9 s, 24 s |

A statement that begins with its account's first rows reads all its owner's rows of its days. [Later ones do not](bugs/2027-01-10-bug-UT5-statement-scans-a-shared-table.md).

## What is left

- The stories of `import_years.rs` have split days, corrections, two computers, lost homes, changed mappings and typed rows. They have no kills, erasures, edits or changes of the schema, which only single tests cover. On the final design, those 96 and 24 new ones all ended right, with eight exports each. The first run of the 96 had also shown two faults of the model: it forbade a question on a home that knew no balance, and it lacked the answer of importing an earlier export.
- Without balances, a line that the bank withdraws or moves before an export's first day still passes. The files cannot tell it from a routine export, so `import_pairs.rs` still allows a few.
- A file with ids of its own still needs no total, since demanding one would refuse every ordinary export of a database.
- A home that remembers no balance can be asked whether a line has moved, even if its export merely overlaps.
