---
state: fixed
---

# FB4: Lines with an empty reference were stored again

**Found by** an independent test of the clients and connectors.

**How it showed.** A cash gift with no reference was stored once for each overlapping statement.

**Cause.** A line with a NULL key could not be looked up, and counted as new. The guard for files without a key was off, since other lines had one.

**Fix.** Such lines are compared with the stored rows by their values, and counted. They are passed over if a stored line with a key and another time shows the overlap, and otherwise need `--lookalikes`. A file with just the rows of a finished import is refused if any line lacks its key.

**Test.** `import_lookalikes::a_line_with_an_empty_key_is_stored_once`. The seeded test `the_table_equals_the_ledger_after_a_spreadsheet_has_saved_its_exports` has this kind too.

**Cost, and what is left.** The file's period and its history are scanned if the key may be empty. An unfinished import of an earlier release whose plan would double such a line is not resumed, and says which record to delete.

**Review.** An independent test of the fix found that `--lookalikes new` was ignored inside an overlap. It now holds there if no other line is in doubt. See FD7 for the rest.
