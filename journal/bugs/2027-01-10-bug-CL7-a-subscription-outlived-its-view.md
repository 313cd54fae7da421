---
state: fixed
---

# CL7: a subscription went on by its first plan after its view was replaced

**Found by** an independent test of the clients.

**How it showed.** A subscriber got the old view's changes for ever. One with `erased_at` in its condition never heard of the column's first erasure.

**Cause.** It compared only the table and the columns that had survived planning.

**Fix.** It is held to all the names that the binder noted. When a column gains its marks it is planned again, and reports the erasure.

**Test.** `a_subscription_ends_with_its_view_and_hears_of_a_first_erasure`, in `crates/troth/tests/troth/outdated_plans.rs`.

**Cost.** None.
