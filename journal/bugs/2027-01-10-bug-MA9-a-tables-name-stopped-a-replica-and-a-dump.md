---
state: fixed
---

# MA9: a table's name stopped a replica and a dump

**Found by** an independent review of the code.

**How it showed.** A new table with the name of an enumeration stopped a replica for good, and a table `gift_id_seq` made a dump load nothing.

**Cause.** In PostgreSQL a table shares its name with types, indexes and sequences. The replica never renamed a type, and the dump left the names of sequences and keys to PostgreSQL.

**Fix.** A replica renames its types, and names its keys by their tables' ids. A dump gives every index, key and sequence a free name of at most 63 bytes. That also saves a `UNIQUE` whose name another table used, which had been left out with a warning.

**Tests.** `no_name_or_label_costs_a_dump_its_rows_or_a_key` in `crates/troth/tests/troth/proxy/dump.rs`, and `older_snapshots_and_users_objects_outlast_changes_of_a_table`.

**Cost.** None.
