---
state: fixed
---

# U1: A workbook's second sheet was not imported

**Found by** an independent test that imported files as a treasurer would.

**How it showed.** `--sheet December` after `--sheet November` stored nothing, and exited with 0.

**Cause.** The record was named by the file and a part of the mapping. Nothing compared a finished import's rows with those that a later run read.

**Fix.** A file beside each record, its subject, holds the member, the file, the sheet and a digest of what the rows mean. Another sheet is another import, and other rows from the same sheet are refused. So are the same rows from another file if they have no key, as after a workbook has gained a sheet. The record itself keeps its format and, for the first sheet, its name. An older record has no subject, so its plan is made again from each sheet, and the hash tells whose it is.

**Test.** `import_records::each_sheet_of_a_workbook_is_imported_once`, `import_records::a_finished_import_is_not_taken_for_one_that_reads_other_rows`.

**Cost, and what is left.** Naming the record by the rows alone was rejected, since two sheets of standing orders can be equal, and the second would be lost. Rows whose only key is generated are still known to one home alone.
