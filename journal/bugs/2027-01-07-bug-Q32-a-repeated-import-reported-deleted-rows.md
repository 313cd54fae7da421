---
state: fixed
---

# Q32: a repeated import reported rows that had been deleted

**How it showed.** An independent tester reloaded a table by `DELETE` and `troth import`, with a file that the same home had imported before.
The table stayed empty, but the import printed `2 rows imported` and exited with 0.

**The cause.** An import's record is named by the file's contents, and is kept after the end. It must be, because the run may be killed between its last write to the record and its exit.
A later run could not tell that case from a reload, and reported the old count as its own.

**The fix.** If the record has nothing left to send and no line was bad, the import looks up every row of the file by its primary key, with proofs, and compares all its columns.
If one is missing or differs, it names the line and the record to delete, and exits with 1. A run that had nothing to send now says that an earlier run imported the rows.

**What was rejected.** The import could start afresh by itself when the rows are gone. But a rerun after a kill would then store a row a second time, if somebody had deleted it on purpose meanwhile.

**The test.** `import::a_finished_import_succeeds_again_only_while_the_table_holds_its_rows`.

**The cost.** Repeating a finished import downloads its rows, with one query after another for up to 256 rows each. For 50,000 scattered keys of two columns that took 30 s, in a debug build on a busy machine.
It fails if anyone has changed one of them, even if the first run was killed just before its exit.

**What is unchanged.** An unfinished import goes on from where it was, and does not look for its earlier rows: they were stored once, and others may change them while it runs.
A finished import that had bad lines is not looked up either, since the record does not say which they were. It exits with 1, as before.

**Review.** An independent tester reran the first case, and repeated imports of 30 KB rows, keys of 254 bytes, a key of five types, a quoted table name, defaults and records of several lines.
Each repetition succeeded, and named the right line once a row had been changed or deleted. The lookup is much slower than the import: in a release build, 100,000 scattered keys took 2 s to import and 35 s to look up.
