---
state: fixed
---

# G17: A repeated import counted rows that had been deleted

**Found by** a review of the known issues.

**How it showed.** With a generated key, or in a run that resumed, the exit code was 0 although rows were gone.

**Cause.** Only a finished import looked its rows up, and only by a key.

**Fix.** Rows without a key are counted by their values among those written since the plan. A run that resumed checks all its rows at the end.

**Test.** `import_records::a_finished_import_notices_that_a_row_with_a_generated_key_is_gone`, `import_records::an_import_that_goes_on_notices_that_its_first_rows_are_gone`.

**Cost, and what is left.** Such a run reads its rows back. An equal row that someone wrote later can stand in for a deleted one.
