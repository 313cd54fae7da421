---
state: fixed
---

# FD2: An upgrade doubled lines

**Found by** an independent test of the import fixes.

**How it showed.** An earlier release imported one export, and the new code a longer one. Merged dates gave 18 rows for 12, and unix seconds 14 for 8.

**Cause.** The fixes of FB2 and FB11 read the lines otherwise, so they got other ids.

**Fix.** Unix seconds whose day depends on the zone are refused. A new line with merged cells is also sought without them, and a row that is found so is a lookalike.

**Test.** `import_lookalikes::a_row_that_was_stored_without_its_merged_cell_needs_an_answer`, and `a_number_of_days_or_seconds_is_not_put_on_another_day` in `crates/import/src/reader/tests/signs.rs`.

**Cost, and what is left.** A sheet with merged cells costs another scan, of all periods if its dates are merged. The stored rows are not mended.
