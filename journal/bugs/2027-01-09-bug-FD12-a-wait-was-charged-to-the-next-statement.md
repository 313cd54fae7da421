---
state: fixed
---

# FD12: a failed statement's wait was charged to the next

**Found by** an independent test of FA4's fix, which caused it.

**How it showed.** After a statement with a typing error had waited 3.8 s for a new catalogue, the next timed out after 2.2 s of 6.

**Cause.** The proxy kept the wait until a statement used it.

**Fix.** An error clears it.

**Test.** `troth: proxy::damaged_scripts::a_failed_statements_wait_for_the_catalogue_is_not_the_next_ones`.

**Cost.** None.
