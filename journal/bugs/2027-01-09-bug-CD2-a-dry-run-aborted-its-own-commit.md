---
state: fixed
---

# CD2: a dry run aborted its own commit

**How it showed.** An independent test of D6's fix read its own row of `troth_quotas`, and then flushed a write in the same pipeline. The id came back, and nothing was stored.

**Cause.** The dry run was charged to that row, so the commit conflicted with it.

**The fix.** A transaction that has read the quotas or the receipts gets no dry run.

**Test.** `troth: proxy::by_hand::a_dry_run_does_not_abort_a_transaction_that_has_read_its_quota_or_the_receipts`.

**Cost.** D6 remains for such a transaction.
