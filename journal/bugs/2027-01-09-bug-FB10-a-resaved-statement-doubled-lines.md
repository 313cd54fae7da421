---
state: fixed
---

# FB10: A statement that a spreadsheet had saved doubled some lines

**Found by** an independent test of the clients and connectors.

**How it showed.** Lines with the text `+254712345678` or `2026.10`, or whose time had lost its seconds, were stored twice.

**Cause.** A text's meaning undid only leading zeros, and any line with no exact twin counted as new.

**Fix.** A text that reads as a number means that number. Records keep their narrower fingerprints, and the formula of ids is unchanged. Beyond that, the new lines are compared with the label's rows that the file lacks, and a likeness needs `--lookalikes`. The same day and amount alone would have refused exports that split a day, so a loose likeness counts only where the file covers a stored export.

**Test.** `a_line_that_changed_between_two_exports_needs_an_answer` and `equal_amounts_of_other_people_are_not_taken_for_changed_lines` in `import_lookalikes`. The seeded test `the_table_equals_the_ledger_after_a_spreadsheet_has_saved_its_exports` has this kind too.

**Cost, and what is left.** The new lines are written to one more scratch file, and a column of times is scanned a day further each way. One answer holds for all of a file's lookalikes.
