---
state: partly fixed
---

# ST4: a savepoint set off a storm of aborts on a busy row

**Found by** an independent test under load.

**How it showed.** With a savepoint around a blind `UPDATE`, 95 of 100 transactions through the proxy aborted. Without it none did.

**Cause.** A rollback would remove the guard of the row count, so the count became a read as soon as any savepoint existed.

**Fix.** The count is guarded, and its range is kept aside. That is reported only if a `ROLLBACK TO` removes the guard. An upsert after a savepoint still counts as a read in the proxy.

**Test.** `a_blind_update_after_a_savepoint_conflicts_only_if_it_is_rolled_back`, in `crates/troth/tests/troth/proxy/savepoints.rs`.

**Cost.** None.
