---
state: fixed
---

# WR13: a half-done `BATCH` exited with the code for "changed nothing"

**Found by** an independent test of writes, and by one of the clients (CL8).

**How it showed.** Four of five rows had changed, and the command gave `rejected` and code 3. A script that ran it again charged them twice.

**Cause.** The command reported its last transaction.

**Fix.** Once a part has committed, any ending but an unknown outcome has the status `partial` and code 6, with the place to go on from.

**Test.** `a_batch_that_stops_halfway_says_so_and_where_to_go_on`, in `crates/troth/tests/troth/outdated_plans.rs`.

**Cost.** Scripts meet a new status and a new exit code.
