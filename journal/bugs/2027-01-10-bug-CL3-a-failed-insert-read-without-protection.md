---
state: fixed
---

# CL3: what a failed `INSERT ... SELECT` had read was not protected

**Found by** an independent test of the clients.

**How it showed.** The insert broke a constraint after a savepoint, the program took another path, and it committed although the row behind the error had changed.

**Cause.** A failed check reported the ranges of its last query, and not those of the rows that were selected.

**Fix.** It reports both, and the names that they were read by.

**Test.** `what_was_seen_before_a_rollback_to_a_savepoint_stays_protected`, in `crates/testkit/tests/governance/meaning.rs`.

**Cost.** None.
