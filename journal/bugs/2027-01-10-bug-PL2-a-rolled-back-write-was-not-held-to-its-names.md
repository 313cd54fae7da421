---
state: fixed
---

# PL2: what a rolled-back write had shown was not held to its names

**Found by** an independent review of the check of a transaction's names.

**How it showed.** After a savepoint, a duplicate key told a transaction that a row existed. It rolled back, a proposal replaced the table by an empty one, and the transaction still committed. The same held for the count of an `UPDATE` in the proxy, when a column of its condition was replaced.

**Cause.** A plain write notes no names, because validators hold its table to its plan. A rollback takes the write away, and leaves only ranges, which go by ids.

**Fix.** The ranges of a failed check, and of a count after a savepoint, note the names of their table and of the columns in their conditions.

**Test.** `what_a_failed_insert_has_shown_is_held_to_its_names`, in `crates/testkit/tests/governance/meaning.rs`, and `a_count_that_is_rolled_back_is_held_to_the_names_in_its_condition`, in `crates/troth/tests/troth/proxy/savepoints.rs`.

**Cost.** Such a transaction carries about 20 bytes for each of those names.
