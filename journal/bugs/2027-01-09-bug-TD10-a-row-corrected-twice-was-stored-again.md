---
state: fixed
---

# TD10: A row that was corrected in the table and in the sheet was stored again

**Found by** an independent test of imports.

**How it showed.** A date was mended by `UPDATE` and in the running sheet. The next import stored that line beside its own row.

**Cause.** An id was made again only from versions with the line's present values, so the row seemed to be of another label.

**Fix.** For the rows that equal new lines under other ids, the import fetches their earlier versions. If the id can be made from one, and no other line claims the row, the line needs `--lookalikes`. Taking it for the row unasked was rejected, since a payment that was redated into the next month may equal a new one there.

**Test.** `import_corrections::a_row_that_was_corrected_in_the_table_and_in_the_sheet_is_stored_once`.

**Cost, and what is left.** One query of the history if there are such rows, which reads all of it unless the id has an index. Each later import of that line needs `--lookalikes same` again.
