---
state: fixed
---

# Q6: what a failed query read was forgotten

**How it showed.** `SELECT 100 / balance` failed under a savepoint, which told the client that the balance was 0. After `ROLLBACK TO`, a write
that relied on that committed, although the balance had changed.

**Cause.** The proxy noted a query's ranges only if it succeeded.

**Fix.** After a savepoint, any failure that may depend on the rows counts as a read of the query's whole tables. An error names no height, so
if it was the transaction's first query, an empty query fixes one and the failed query is tried again.

The client's own transactions, the shell and the bindings do not have the fault. They have no savepoints, and a reading that does not come back
complete keeps its `Draft` from committing.

**Test.** `proxy::what_a_failed_query_read_still_counts`.

**Cost.** Such a transaction aborts on any change to those tables. A first query that fails takes two more round trips.

**Review.** An independent review read the fix and ran its test again. It found no fault.
