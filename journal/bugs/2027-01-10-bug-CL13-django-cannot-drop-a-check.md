---
state: partly fixed
---

# CL13: a Django migration leaves a `CHECK` that it should drop

**Found by** an independent test of the proxy and ORMs.

**How it showed.** After a change from `PositiveIntegerField` to `IntegerField`, -5 was still rejected. `check_constraints()` failed with 42601.

**Cause.** `conkey` is empty for a `CHECK`, and the proxy lacks `SET CONSTRAINTS ALL DEFERRED`.

**Fix.** `conkey` lists the columns that a check reads, and `SET CONSTRAINTS ALL DEFERRED` is accepted.

**Test.** `types_and_checks_are_declared_and_found_as_in_postgres`, in `crates/troth/tests/troth/proxy/migrations.rs`.

**Cost.** None.

**What is left.** `SET CONSTRAINTS ... IMMEDIATE` checks no deferred key. After a write it is refused on a network of several members, and on a network of one the keys are checked at the commit.
