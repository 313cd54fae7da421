---
state: partly fixed
---

# DR14: a long list of pairs in a transaction failed with XX001

**Found by** an independent test with drivers.

**How it showed.** After `BEGIN`, an `UPDATE` of 900 pairs failed as if every server had lied or refused.

**Cause.** The proxy asked for its count with a condition that no server may answer.

**Fix.** It fails with 54000 and says what to do, as other writes do that cannot be counted. The count is not split into parts, so the write still fails.

**Test.** `a_write_that_is_too_long_to_count_does_not_accuse_the_servers`, in `crates/troth/tests/troth/proxy/batches.rs`.

**Cost.** None.
