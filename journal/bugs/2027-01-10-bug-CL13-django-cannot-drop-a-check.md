---
state: open
---

# CL13: a Django migration leaves a `CHECK` that it should drop

**Found by** an independent test of the proxy and ORMs.

**How it shows.** After a change from `PositiveIntegerField` to `IntegerField`, -5 was still rejected. `check_constraints()` failed with 42601.

**Cause.** `conkey` is empty for a `CHECK`, and the proxy lacks `SET CONSTRAINTS ALL DEFERRED`.

**A fix to try.** List the condition's columns, and accept that statement.

**Test.** The expected failure `cl13_...` in `crates/troth/tests/open-bugs`.
