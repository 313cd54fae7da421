---
state: fixed
---

# FB1: A mapping's filters misread amounts and dates

**Found by** an independent test of the clients and connectors.

**How it showed.** With a decimal comma, `[except] Value = 1` left out a legacy of `1.000` and stored a test of `1,00`.

**Cause.** The filters had a parser of their own, which knew only SQL's numbers and no dates.

**Fix.** A filter reads a field with `Numbers::read` and `time::parse`, as a stored column does. If the match depends on an option that is missing, the line is bad.

**Test.** `a_filter_reads_an_amount_as_its_column_does` and `a_filter_reads_a_date_as_its_column_does` in `crates/import/src/reader/tests/signs.rs`. The seeded test `the_table_equals_the_ledger_after_a_spreadsheet_has_saved_its_exports` has this kind too.

**Cost, and what is left.** A mapping may now choose other lines of the same file. An import that was begun under the wrong choice says that the file was read differently.
