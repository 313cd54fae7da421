---
state: fixed
---

# Q11: `= ANY($1)` in a simple query panicked

**How it showed.** `psql -c 'SELECT * FROM t WHERE id = ANY($1)'` lost its connection. A query on the catalogues took `$1` for NULL.

**Cause.** The simple protocol ran a statement without checking that it needs no values.

**Fix.** Any such statement fails with 42P02. It costs nothing.

**Test.** `proxy::a_list_without_a_value_is_an_error`.

**Review.** An independent review read the fix and ran its test again. It found no fault.
