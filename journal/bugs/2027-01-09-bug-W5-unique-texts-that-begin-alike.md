# W5: unique texts that begin alike stop all writes to a table

**Found by** an independent test of transactions.

**How it showed.** Beside 2,400 rows of 8 KB whose addresses shared 64 bytes, an insert of one row was rejected for its work.

**Cause.** The check of the `UNIQUE` then reads every row.

**Not fixed.** There was no time to try.

**Test.** `a_row_can_be_added_although_unique`, which is expected to fail.
