---
state: partly fixed
---

# KN10: a division by zero in a query's condition dropped the row

**Found by** an independent reading of the whole repository.

**How it showed.** `WHERE spent / budget > 1` gave a verified answer without the funds whose budget was 0. PostgreSQL fails.

**Cause.** A scan takes a division by zero for NULL, since a row that a proof hides cannot raise an error.

**Fix.** From planner 6 on, the client evaluates such a condition after all others. The scan gets `spent / budget > 1 OR budget = 0`, so it reads hardly more rows than before.
A constant divisor, `nullif(budget, 0)`, and a divisor that a comparison beside it keeps from zero, all keep their old plans.

**Tests.** `crates/testkit/tests/answers/division.rs`.

**Cost.** The servers no longer test the whole condition, so a total under it needs the matching rows. Troth 0.3.0 cannot verify an answer that this release has saved.

**What is left.** Validators keep a materialized view's totals, so its own `WHERE` still takes the division for NULL. A number still passes for unix seconds, which the guide documents and programs rely on.

**Other options.** Leaving the condition to the client alone, as writes do, would download every row that meets the other conditions.
