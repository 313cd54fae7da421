---
state: open
---

# VA5: a wider type changes what a view answers

**Found by** an independent test of queries beside PostgreSQL.

**How it shows.** After `ALTER pence TYPE BIGINT`, a view's `sum(pence) / 100` went from 16 to 16.75, also at past heights.

**Cause.** A sum of `BIGINT`s is `NUMERIC`. A view's `Binding` records no types, and `widen` looks only at constraints.

**A fix to try.** Refuse a change that alters the plan of a view, as PostgreSQL does.

**Test.** The expected failure `va5_...` in `crates/troth/tests/open-bugs`.
