---
state: fixed
---

# CL11: a reader of the replica saw an empty table

**Found by** an independent test of the clients.

**How it showed.** After a column was widened, renamed or dropped, a reader under `REPEATABLE READ` saw the old height beside none of the rows.

**Cause.** `Layout::replace` dropped the table and made it anew. PostgreSQL finds a table by its present name, whatever the reader's snapshot.

**Fix.** Tables and columns are matched by their ids, and altered in place. `ALTER TABLE` alone is not enough, since from `INTEGER` to `BIGINT` PostgreSQL rewrites the table. See [altering a replica in place](../2027-01-10-a-replica-alters-its-tables-in-place.md).

**Tests.** `older_snapshots_and_users_objects_outlast_changes_of_a_table`, `a_replica_that_troth_0_3_0_made_goes_on_and_no_reader_finds_it_empty` and `under_random_changes_erasures_and_kills_a_reader_sees_the_ledger_at_its_height` in `crates/troth/tests/troth/proxy/replica.rs`.

**Cost.** A small integer takes eight bytes in a new replica. A table that the ledger has dropped and made anew under one name is still empty to an older snapshot, where the ledger refuses that height.
