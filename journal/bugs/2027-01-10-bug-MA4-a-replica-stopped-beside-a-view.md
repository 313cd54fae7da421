---
state: fixed
---

# MA4: a replica stopped beside a view, and lost indexes and grants

**Found by** an independent review of the code.

**How it showed.** After a column was widened, a user's index and grant on that table were gone. With any view on the table, every run failed.

**Cause.** The same as in CL11: a table whose columns changed was dropped and made anew.

**Fix.** See [altering a replica in place](../2027-01-10-a-replica-alters-its-tables-in-place.md). A view that reads a dropped column still stops the replica, since PostgreSQL allows nothing else. The error names the view and says what to do.

**Tests.** `older_snapshots_and_users_objects_outlast_changes_of_a_table` in `crates/troth/tests/troth/proxy/replica.rs`.

**Cost.** See CL11.
