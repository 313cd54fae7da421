---
state: partly fixed
---

# KN10: a division by zero in a query's condition dropped the row

**Found by** an independent reading of the whole repository.

**How it showed.** `WHERE spent / budget > 1` gave a verified answer without the funds whose budget was 0. PostgreSQL fails.

**Cause.** A scan takes a division by zero for NULL, since a row that a proof hides cannot raise an error.

**Fix.** From planner 6 on, the client evaluates such a condition after all others. The scan gets `spent / budget > 1 OR budget = 0`, so it reads hardly more rows than before.
A constant divisor, `nullif(budget, 0)`, and a divisor that a comparison beside it keeps from zero, all keep their old plans.

A review of that fix found two ways around it, and both are closed:

- A condition on a column of a view, a `WITH` or a subquery in `FROM` was merged into that query after its divisions had been looked for. They are now looked for again after the merge. An overflow in such a column dropped the row too, and now has the 128 bits of any other condition.
- A divisor that came from a subquery, or from a single outer row, became a constant, and `spent / 0` went into the scan. A zero now stays with the client, and any other value still goes into the scan. A write had the same fault: `WHERE id > 9 / (SELECT ...)` changed no row. So a constant that cannot be computed stays with the client too.

**Tests.** `crates/testkit/tests/answers/division.rs`.

**Cost.** The servers no longer test the whole condition, so a total under it needs the matching rows. That also holds for a condition on a view's quotient, even if the view's own `WHERE` rules zero out. Troth 0.3.0 cannot verify an answer that this release has saved.

**What is left.** Validators keep a materialized view's totals, so its own `WHERE` still takes the division for NULL. A number still passes for unix seconds, which the guide documents and programs rely on. Each has an expected failure among those tests.

**Other options.** Leaving the condition to the client alone, as writes do, would download every row that meets the other conditions.
