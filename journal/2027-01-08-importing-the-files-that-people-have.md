---
area: imports
summary: Mappings and made ids read exports as they are, and the client orders lines by its own account of the rules
---

# Importing the files that people have

## The problem

An independent review could import none of seven exports from banks and donation platforms. Of 76 variants of one sound file, 29 were read as expected.

Four small files also showed that [gathering](2027-01-08-an-import-checks-and-gathers-first.md) had not cured half-stored files. Each kept its table's rules as a whole, and each lost one or two lines:

- A payment needed both stored money and a later gift.
- A table had an equation and an inequality, and the second was ignored.
- Two inequalities on different columns bound lines that lay far apart.
- A row came before its parent in a table that refers to itself.

The other rules judge a row alone, or do not depend on the order of a sound file.

## The reader

| Question | Choice | Why |
|---|---|---|
| A library for CSV? | The strict reader stays. Libraries decode text and read workbooks and time zones. | The `csv` crate guesses at stray quotes, and hides whether an empty field was quoted. |
| How to state dates | An order, `dmy`, and no pattern | One export mixes times with and without seconds, and a spreadsheet drops leading zeros. |
| How to find the header and separator | The pair that yields the most expected names | Counting separators is misled by titles and decimal commas. |
| An unknown column | Passed over, unless its values could fill a column that the file leaves out | Always refusing fails an ordinary file, and never refusing loses a misspelt memo for good. |
| Made ids | A hash of the stored values and of the count of earlier equal lines | A hash of the text changes when a spreadsheet saves the file. A line number changes between overlapping exports. |

All seven exports now import with totals right to the cent. LibreOffice saved three of them as xlsx, ods and xls, and importing those nine added nothing.
No variant was misread. One run, before the rule for unknown columns, read 47 as expected and refused one ordinary one, which led to that rule.

Tests found two wrong guesses. The workbook library does not verify an archive's checksums, so the reader does that first.
The comparison with PostgreSQL's `COPY` showed that the first pattern for dates took damage, such as a carriage return, for a separator.

## The order of lines

| Option | Verdict |
|---|---|
| Retry rejected lines at the end | Not built. A statement with its newest line first would need a rejected transaction for each payment. |
| Send all harmless lines first | Not built. It is right for one linear rule, but a transfer harms one account and helps another. |
| Simulate the rules from the stored totals | Chosen. It was rejected earlier because a resumed run would find other totals, but a query `AS OF` the first run's height finds the same ones. |

The simulation also tells which transactions may commit in any order, so those are no longer sent one at a time.

## Measurements

These are from optimised builds without LTO. Four servers and the client shared eight reserved cores, with their data in memory. The table is Openhand's `entries`, and every total was checked.

| File | Wall time | Client's CPU | Client's memory |
|---|--:|--:|--:|
| 1M lines, with 8 transactions to a round | 63.5 s | 3.2 s | 35 MB |
| The same with 32 to a round | 59.4 s | 4.0 s | 99 MB |
| The same as four imports at once, to find the network's rate | 55.7 s | 3.1 s | 36 MB each |
| 1M lines of a bank's export, with made ids and the solvency rule | 80.0 s | 18.1 s | 38 MB |
| 200,000 lines under the solvency rule, one transaction at a time | 34.3 s | 1.4 s | 34 MB |
| The same in stages | 14.0 s | 1.9 s | 37 MB |

Each is one run. Larger rounds gained 6% for nearly three times the memory, and were not kept. The rest of the gap is probably the check before sending and the wait at the end of each round.

The released binary began three imports, under no rule, an equation and an inequality, and was killed in each. The new one finished them with exactly 40,000 rows.

## A test that failed once

`an_import_goes_on_from_a_record_of_version_1` wrote rows with one client and counted them with another, and an ordinary read may miss another client's newest writes.
With a server paused during each write and then asked, 25 of 25 ordinary reads missed the row, and none of 25 strict ones did. The test now reads strictly.
The failed run's output was not kept, so this is a cause that suffices, and may not be the only one.
