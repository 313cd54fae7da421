---
state: fixed
---

# FD13: Two corrections reopened cases

**Found by** an independent test of the import fixes.

**How it showed.** 1.25, once 1.250, was stored if whole amounts outnumbered the texts. A moved row with two edited columns was doubled.

**Cause.** FD6's fix let whole cells outvote the texts, and FD4's followed a row across one changed column only.

**Fix.** Cells with a fraction have their own tally. A row is followed from version to version, since an update begins one just where it ends another. That two rows never coexisted is not enough, for another fund may get the same cheque number later.

**Test.** `whole_amounts_do_not_hide_a_half_converted_one` in `crates/import/src/reader/tests/signs.rs`, and `import_lookalikes::a_moved_row_is_told_from_a_namesake_by_its_history`.

**Cost, and what is left.** One cell 12.5 beside one text 25,50 is refused, since it may have been 12.500. The search for moved rows reads their history too. A row that was deleted and inserted again by hand is followed across one changed column only.
