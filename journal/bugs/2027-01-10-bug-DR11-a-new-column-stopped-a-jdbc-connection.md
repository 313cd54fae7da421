---
state: fixed
---

# DR11: a new column stopped a JDBC or postgres.js connection for good

**Found by** an independent test with drivers.

**How it showed.** After `ADD COLUMN`, each prepared `SELECT *` failed with 0A000 until the connection was closed.

**Cause.** These drivers prepare again only if the error names PostgreSQL's routine, and the proxy sent none.

**Fix.** The error names `RevalidateCachedQuery`.

**Test.** `a_driver_is_told_to_prepare_again_by_the_routine_of_the_error`, in `troth-proxy`.

**Cost.** None.
