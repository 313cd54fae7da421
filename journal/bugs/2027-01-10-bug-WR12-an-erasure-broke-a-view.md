---
state: fixed
---

# WR12: the first erasure broke a view that used `erased_at`

**Found by** an independent test of writes, and by one of answers (VA7).

**How it showed.** Every query of the view failed with "there is no column `_name_erased_at`".

**Cause.** A view saw only the columns that its table had when it was declared.

**Fix.** It also sees the companions that those have gained.

**Test.** `a_view_and_a_write_show_the_marks_that_a_column_has_gained`, in `crates/testkit/tests/governance/meaning.rs`.

**Cost.** None.
