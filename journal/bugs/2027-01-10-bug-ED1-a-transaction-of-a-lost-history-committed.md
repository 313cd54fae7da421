---
state: fixed
---

# ED1: a transaction of a lost history committed in the new one

**Found by** an independent test of what a client trusts.

**How it showed.** A transaction in the proxy had read 1000 before a restart from a backup. Another command with the same home followed the restart, and the transaction wrote 950 over a later 30.

**Cause.** A running client follows its home into a new history, and reads held only a height.

**Fix.** The first reply fixes the history of a transaction or a `BATCH`. Later statements and the signing fail in any other. See [the record of a plan's meaning](../2027-01-10-a-plan-records-its-meaning.md).

**Test.** `what_began_in_a_lost_history_does_not_go_on_in_the_new_one`, in `crates/troth/tests/troth/outdated_plans.rs`.

**Cost.** A transaction that a driver has left open fails once after a restart, even if it has only read.
