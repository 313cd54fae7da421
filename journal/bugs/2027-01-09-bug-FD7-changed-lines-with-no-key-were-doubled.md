---
state: fixed
---

# FD7: Changed lines with no key were doubled

**Found by** an independent test of the import fixes.

**How it showed.** A line with an empty reference was stored again if its case had changed or its time had lost its seconds. A finished import succeeded after the row of such a line was deleted.

**Cause.** Such lines were compared only exactly, and a finished import looks up only keys.

**Fix.** In an overlapping file they are also compared loosely, and a match needs `--lookalikes`.

**Test.** `import_lookalikes::a_line_with_an_empty_key_is_noticed_in_capitals` and `a_line_with_an_empty_key_is_noticed_without_its_seconds`.

**Cost, and what is left.** One more scan of the file's period.

**A further fix.** A finished import now counts the stored rows that equal its lines with no key. It fails if there are too few, and the history shows that such a row was deleted or changed since its plan. A bare count would also have failed for lines that were taken for lookalikes. That costs a rerun one more scan of the period. The test is `a_finished_import_notices_a_deleted_row_with_an_empty_key`.
