# W8: a write commits although its `RETURNING` fails

**Found by** an independent test of transactions.

**How it showed.** `INSERT ... RETURNING id / n` with a generated id and n = 0 gave an error, and the row was stored. PostgreSQL stores nothing.

**Cause.** The client computes an expression over a generated value only after the commit.

**Not fixed.** There was no time to try.

**Test.** `a_write_whose_returning_fails`, which is expected to fail.
