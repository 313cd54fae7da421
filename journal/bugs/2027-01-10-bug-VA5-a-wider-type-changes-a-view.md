---
state: partly fixed
---

# VA5: a wider type changes what a view answers

**Found by** an independent test of queries beside PostgreSQL.

**How it showed.** After `ALTER pence TYPE BIGINT`, a view's `sum(pence) / 100` went from 16 to 16.75, also at past heights.

**Cause.** A sum of `BIGINT`s is `NUMERIC`. A view's `Binding` records no types, and `widen` looks only at constraints.

**Fix.** The proposer's client plans each view before and after the change, and refuses it if a plan differs in more than the types of its columns. PostgreSQL refuses for any view that reads the column.

**Test.** `a_wider_type_is_refused_if_a_view_would_compute_otherwise`, in `crates/testkit/tests/governance/kept_meaning.rs`.

**Cost.** Such a view must be dropped and created again in the same proposal. Validators hold no planner, so a proposal from Troth 0.3.0 is not checked.
