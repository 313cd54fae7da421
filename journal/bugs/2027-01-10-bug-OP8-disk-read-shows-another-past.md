---
state: fixed
---

# OP8: `disk read` shows another table's past as proven

**Found by** an independent test of the operator's tools.

**How it showed.** A count of 0 was called proven for a height at which it was 2. The table's name had passed on since.

**Cause.** `disk read` drives an `Answer` itself, and never checks the names. It reports no erasures either.

**Fix.** It makes the two calls that a light client makes for each reply, and reports the erasures.

**Test.** `a_disk_shows_no_other_tables_past_and_counts_erasures`, in `crates/troth/tests/troth/salvage.rs`.

**Cost.** None.
