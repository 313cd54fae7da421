---
state: fixed
---

# FD9: Smaller slips of imports

**Found by** an independent test of the import fixes.

**How it showed.** `created_at_est`, `CreatedPST`, `Date (New York)` and a `UTC offset` of -8 passed without `--time-zone`. Ditto marks beside a stray comma swallowed a line. Four moved rows were doubled once the mapping named their new fund.

**Cause.** The patterns were narrow, and a made id depends on the mapping's constants.

**Fix.** Those four forms of a zone are known now.

**Test.** `a_zone_is_told_from_words_that_look_like_one` in `crates/import/src/reader/tests/signs.rs`.

**Cost, and what is left.** Only a few cities are known. That rest is the known issue G52.

**A further fix.** Two quotes that stand alone make a record bad even if their rows have stray separators or lack their last, provided that a bare figure lies between them. The test is `ditto_marks_are_noticed_beside_a_stray_comma`. The moved rows are found as in TD10, and `a_moved_row_is_found_once_the_mapping_names_its_new_fund` shows it.
