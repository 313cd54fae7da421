---
state: fixed
---

# TD5: Interleaved card statements lost an equal line

**Found by** an independent test of imports.

**How it showed.** Two statements were cut by the date of posting, and each had a fare of 3.00 on one day. The second fare was passed over.

**Cause.** Only a file's first and last days could be split.

**Fix.** If the file lacks two or more of the label's rows of its period, and at least as many as it has, each day with a twin between new lines is judged as a first day is.

**Test.** `import_corrections::an_equal_line_of_an_interleaved_statement_is_not_passed_over`.

**Cost, and what is left.** The lines are paired once more, with no further query. With no sign on its own day, a line is still taken for the stored row, with a note. That is the known issue G13.

**The rest.** [The import now reconciles](../2027-01-10-imports-reconcile.md). An interleaved statement lacks rows of its days, so it is asked about, and `--add-all` stores every line.
