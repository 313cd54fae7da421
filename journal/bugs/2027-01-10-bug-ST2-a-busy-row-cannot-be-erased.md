---
state: open
---

# ST2: a row with a thousand versions cannot be erased

**Found by** an independent test of the system's limits.

**How it shows.** After 1,200 updates of a fund, the approved `ERASE name` was rejected as `too_much_work`.

**Cause.** `erase::enact` charges for each version, index and column, within one transaction's limit.

**A fix to try.** Make a proposal's erasure a job that begins with the live version.

**Test.** The expected failure `st2_...` in `crates/troth/tests/open-bugs`.
