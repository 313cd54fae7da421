---
state: fixed
---

# TB11: a parameter was refused where a literal ran

**Found by** an independent test of the proxy.

**How it showed.** `SET due = due + $1`, `SET at = now() + $1`, `date_trunc($1, at)` in a write's `WHERE`, and `ROWS $1 PRECEDING` were always refused.

**Cause.** The proxy describes a statement with NULL for each parameter. Those forms need a known constant, so the description failed before any value had come.

**Fix.** While a statement with parameters is described, those checks are left to its second binding, which has the values. A description is never run.

**Test.** `troth: proxy::transactions::a_parameter_runs_wherever_its_value_would_as_a_literal`.

**Cost.** A write with parameters that servers cannot work out may be refused only as it runs, and not as it is prepared.
