---
state: open
---

# W5: unique texts that begin alike stop all writes to a table

**Found by** an independent test of transactions.

**How it showed.** Beside 2,400 rows of 8 KB whose addresses shared 64 bytes, an insert of one row was rejected for its work.

**Cause.** The check of the `UNIQUE` then reads every row.

**Not fixed.** No fix was built. A search rules out subtrees only by their summaries, which keep 64 bytes of a text and 8 of a `BYTEA`, and an index is ordered by only 64 bytes of either.
So such rows are not even in the order of their values, and no client can help. Longer summaries would cure only the `BYTEA`s. A cure for both needs keys that end in a hash of the whole value, and look-ups by key.
That changes the shape of the tries, so it takes new rules and a rebuild of each such index.

**Test.** `a_row_can_be_added_although_unique`, which is expected to fail.
