---
state: fixed
---

# FD4: Deleted rows were followed to another fund

**Found by** an independent test of the import fixes.

**How it showed.** Deleted cheques were rejected when they were imported again, since another fund had their numbers.

**Cause.** A shared made id was taken for a move.

**Fix.** At first a row was followed only if at most one value had changed, which caused FD13. The rows' history now decides.

**Test.** `import_lookalikes::a_moved_row_is_told_from_a_namesake_by_its_history`.

**Cost, and what is left.** See FD13.
