---
state: fixed
---

# G13: Two equal gifts in exports that split a day were taken for one

**Found by** a review of the known issues.

**How it showed.** The evening's gift of 25 was passed over as the morning's.

**Cause.** Without a reference, nothing but its count within one file tells equal lines apart.

**Fix.** An overlap that is confined to a file's first or last day is refused if the table has other rows of that day, or if a figure that is not stored differs from what the home remembers. `--split-day` settles it. With no sign, a note names the line.

**Test.** `import_overlaps::an_equal_gift_in_the_rest_of_a_day_is_not_passed_over`.

**Cost, and what is left.** Putting the balance into the id was rejected, since banks reorder a day and exports differ in their columns, and either would double rows. With no sign, the files are the same as two that overlap, so no fix is possible. `an_equal_gift_is_stored_even_if_nothing_shows_that_its_day_was_split` is expected to fail.

**Review.** An independent review found that the first fix refused whole days whose unstored date of export or balances had changed. A column that is the same on all lines is now no sign, and neither is any column if several different lines overlap together.

**A further fix.** A changed label cannot be told from another account with equal gifts. A note, also in a dry run, now counts the new lines that equal rows under other labels.

**A third fix.** Two accounts do not share a run of five different lines over three days, so such a file now needs `--lookalikes`. The test is `a_statement_under_another_label_or_reference_needs_an_answer`. Shorter runs still get only the note.

**The rest.** [The import now reconciles](../2027-01-10-imports-reconcile.md). An overlap of one day with no balances is asked about, and so is another label or other constants. `an_equal_gift_is_stored_even_if_nothing_shows_that_its_day_was_split` passes.
