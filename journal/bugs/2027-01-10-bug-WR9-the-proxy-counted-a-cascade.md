---
state: fixed
---

# WR9: an idle proxy counted the rows of a cascade

**Found by** an independent test of writes.

**How it showed.** A `DELETE` of one row gave `DELETE 3`.

**Cause.** The proxy looked for a cascade into the same table by its old catalogue.

**Fix.** It looks again after the receipt, and then counts only the old versions that meet the write's condition.

**Test.** `a_lone_write_does_not_count_the_rows_of_a_cascade_that_the_proxy_had_not_heard_of`, in `crates/troth/tests/troth/proxy/batches.rs`.

**Cost.** None.
