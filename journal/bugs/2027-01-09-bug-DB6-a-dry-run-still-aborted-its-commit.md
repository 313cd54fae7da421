---
state: fixed
---

# DB6: a dry run still aborted its own commit

**Found by** an independent test of [the earlier fix](2027-01-09-bug-CD2-a-dry-run-aborted-its-own-commit.md).

**How it showed.** A pipeline of psycopg's got its id and stored nothing, if it read `troth_key_scopes`, or read the quotas or receipts after its write.

**Cause.** A dry run is charged to its key too. And a later read was checked from the height of the first, which lay before the dry run.

**The fix.** The scopes count like the quotas. After a dry run, a read of those three tables reports only the changes above its own height, which are all that it has not seen.

**Test.** `troth: proxy::by_hand::a_dry_run_does_not_abort_a_transaction_that_has_read_its_quota_or_the_receipts`.

**What is left.** If the session's default is `REPEATABLE READ`, the later read shows the first height, so the dry run does conflict with it. `a_dry_run_aborts_no_repeatable_read_of_the_receipts` is expected to fail.

## The dry runs are gone

A Flush [no longer sends a transaction](../2027-01-10-a-constraint-fails-its-own-statement.md). The test is now `a_flush_aborts_no_repeatable_read_of_the_receipts`.
