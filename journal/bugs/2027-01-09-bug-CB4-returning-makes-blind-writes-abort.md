---
state: fixed
---

# CB4: `INSERT ... RETURNING` makes a transaction without a query abort

**Found by** an independent test of the clients and the proxy.

**How it showed.** A transaction returned the id that it had given, and then added to a total that another had just changed. It got 40001. Without `RETURNING` it commits.

**Cause.** The empty query of `WritePlan::read` gives the transaction a read height, so every row that it overwrites counts as read then.

**The fix.** A write reports its read only if its statements or its rows rest on it. See `WritePlan::rests_on_read`.

**Test.** `answers: planned_writes::returning_a_given_value_does_not_make_a_transaction_without_a_query_abort`.

**Cost.** None. An insert that returns a generated id does read the table, and still counts as a query.
