---
state: fixed
---

# FC4: Rows of quoted blanks were dropped

**Found by** an independent test of the operator's tools.

**How it showed.** Of the rows `('', NULL)`, `(' ', '')` and `('a', 'x')` that `troth disk read` wrote, an import stored one.

**Cause.** The test for an empty row ignored quotes.

**Fix.** Such a line is a row if it fits the table's own columns and the header has no quotes. A writer that quotes its header may quote empty rows too, so there a note names the line.

**Test.** `a_row_of_quoted_blanks_is_stored_or_named` in `crates/import/src/reader/tests/signs.rs`.

**Cost, and what is left.** None is known.
