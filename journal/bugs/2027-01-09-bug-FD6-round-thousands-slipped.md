---
state: fixed
---

# FD6: Round thousands slipped through

**Found by** an independent test of the import fixes.

**How it showed.** 2.000, which a spreadsheet had made the cell 2, was stored as 2.00 beside the text 25,50.

**Cause.** Only cells with a fraction were counted.

**Fix.** Whole cells count too. Counting both kinds together caused FD13.

**Test.** `a_column_that_a_spreadsheet_has_half_converted_is_refused` in `crates/import/src/reader/tests/signs.rs`.

**Cost, and what is left.** Such a cell still passes if number cells outnumber the texts.
