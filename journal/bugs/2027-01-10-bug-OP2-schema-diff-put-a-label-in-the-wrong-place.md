---
state: fixed
---

# OP2: `schema diff` put a label in the wrong place

**Found by** an independent test of the operator's tools.

**How it showed.** A label that was wanted in the middle was added last, and the schemas were then called equal. Comparisons had another order.

**Cause.** The command asked only whether each label existed. It did the same for columns, whose order `SELECT *` and `INSERT` go by.

**Fix.** It fails unless labels and columns end in the wanted order. See [the proof of a migration](../2027-01-10-schema-diff-proves-its-result.md).

**Tests.** `it_fails_with_whatever_would_be_left_before_it_proposes_anything` in `crates/cli/src/schema/tests.rs`.

**Cost.** A file must list a new column last.
