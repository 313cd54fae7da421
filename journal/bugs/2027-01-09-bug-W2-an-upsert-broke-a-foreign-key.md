# W2: an upsert was cut into statements that broke a foreign key

**Found by** an independent test of writes.

**How it showed.** A child before its new parent was rejected if an update lay between them.

**Cause.** Validators check keys after each statement.

**The fix.** If the table refers to itself, all new rows go first in one statement.

**Tests.** `answers: planned_writes::an_upsert_may_list_a_child_before_its_new_parent`.

**Cost.** None.

**What is left.** If `DO UPDATE` assigns to a key, the order stays, since an insert may need the value that an update frees.
