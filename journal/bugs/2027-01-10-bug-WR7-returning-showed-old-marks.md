---
state: fixed
---

# WR7: `RETURNING` showed the marks of an old erasure

**Found by** an independent test of writes.

**How it showed.** In a transaction, a write of a new value returned the old `erased_at`, although NULL was stored.

**Cause.** The client's copy of the update kept the marks.

**Fix.** It clears them, as validators do.

**Test.** `a_view_and_a_write_show_the_marks_that_a_column_has_gained`, in `crates/testkit/tests/governance/meaning.rs`.

**Cost.** None.
