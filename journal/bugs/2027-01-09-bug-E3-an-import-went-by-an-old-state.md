---
state: fixed
---

# E3: An import planned on a state of any age

**Found by** an independent test of clients across changes and delays.

**How it showed.** Through a mirror that was behind, an import passed over two rows that had been deleted 15 s before, and exited with 0.

**Cause.** It took its height from the answer about the first header, to which no limit on age applies. A failure to refresh the catalogue was ignored.

**Fix.** The height and the catalogue come from a query about the present, and its failure ends the import.

**Test.** `import_overlaps::an_import_does_not_go_by_a_state_that_is_too_old`.

**Cost, and what is left.** With no server in reach, an import now fails before it has checked its file.
