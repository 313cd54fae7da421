---
state: fixed
---

# FB2: Rows under a merged cell got the default

**Found by** an independent test of the clients and connectors.

**How it showed.** Three gifts under one merged fund and date were stored under the default fund and today's date.

**Cause.** A workbook holds a merged value only in its first cell, and the reader did not ask for the merges.

**Fix.** In all four formats, a cell that is merged down holds for each of its rows that has other values. A merged number that is no key makes the later lines bad, since it may be their total. Merges that start in or above the header are left alone.

**Test.** `a_merged_cell_holds_for_all_its_rows_unless_it_is_an_amount` in `crates/import/src/reader/tests/signs.rs`. The seeded test `the_table_equals_the_ledger_after_a_spreadsheet_has_saved_its_exports` has this kind too.

**Cost, and what is left.** Only xlsx and ods are tested. An xlsx sheet is read once more. Rows that an earlier release stored with the wrong values have other made ids; see FD2.

**Review.** An independent test of the fix found that `[except] Date = ""` no longer left out the detail rows under a merged date. Such a line is now bad.
