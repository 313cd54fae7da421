---
state: fixed
---

# FB12: A row that was moved to another fund was imported again

**Found by** an independent test of the clients and connectors.

**How it showed.** Under `PRIMARY KEY (fund, id)`, a legacy ended up in both funds.

**Cause.** A former version of a row counted only while its whole key was still held.

**Fix.** If a former key is gone, its made id is sought by itself, and the line takes the row's present key.

**Test.** `import_lookalikes::a_row_is_found_by_its_made_id_after_the_rest_of_its_key_has_changed`. The seeded test `the_table_equals_the_ledger_after_a_spreadsheet_has_saved_its_exports` has this kind too.

**Cost, and what is left.** One scan of the table, if rows of the period were moved or deleted and the id has no index. A key that the file itself gives is not followed, since nothing tells which of its parts names the line.

**Review.** An independent test of the fix found that a deleted row was followed to another fund's row with the same reference. See FD4 and FD13.
