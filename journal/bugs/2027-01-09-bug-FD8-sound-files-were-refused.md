---
state: fixed
---

# FD8: Sound files were refused

**Found by** an independent test of the import fixes.

**How it showed.** These were refused: a field of two lines, rent on each 1st with one typed date, a sales zone WEST, `DATE ET HEURE`, and five gifts that equalled some of another account's 112. After `--lookalikes same`, a plain rerun said that a row had been deleted.

**Cause.** The guards of FB3 and FB8 to FB10 were too broad.

**Fix.** Prose is no joined row. A few typed dates pass if swapping would widen the largest gap. WEST counts only in a column that is about time. Copies with few different texts must also be most of the table's rows of their days. A rerun accepts lookalikes unless a row of the import has ended.

**Test.** `a_typed_date_among_monthly_cells_is_read` and `a_zone_is_told_from_words_that_look_like_one` in `crates/import/src/reader/tests/signs.rs`, `import_lookalikes::a_few_usual_gifts_are_no_copy_of_a_busy_account` and `a_finished_import_needs_no_second_answer`.

**Cost, and what is left.** A relabelled statement with under five different texts gets only a note, if other accounts' rows outnumber it.
