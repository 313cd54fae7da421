---
state: partly fixed
---

# W2: an upsert was cut into statements that broke a foreign key

**Found by** an independent test of writes.

**How it showed.** A child before its new parent was rejected if an update lay between them.

**Cause.** Validators check keys after each statement.

**The fix.** If the table refers to itself, all new rows go first in one statement.

**Tests.** `answers: planned_writes::an_upsert_may_list_a_child_before_its_new_parent`.

**Cost.** None.

**What is left.** If `DO UPDATE` assigns to a key, the order stays, since an insert may need the value that an update frees.

## The second fix

The order now goes by the values, and not by the columns that are assigned. A statement follows those that make its parent, free its unique value, or take away the children of a key that it changes. All inserts stay one statement.
The test is `an_upsert_that_assigns_to_keys_may_list_a_child_before_its_new_parent`.

If the statements need each other in a circle, no order passes, so they stay as written. They also do if an update changes a key that ignores case. Only a statement that updates several rows to different values would cure that, which needs new rules.
`an_upsert_may_rename_a_parent_together_with_its_child` is expected to fail.
