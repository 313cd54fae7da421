---
state: fixed
---

# PL3: a transaction that read every column took twice the quota

**Found by** an independent review of the check of a transaction's names, before its release.

**How it showed.** A transaction that read a row of 21 columns and inserted another counted for 1,339 bytes, where 0.3.0 took 659. A reader of 101 columns aborted as `reads_too_old` when a proposal created 20 unrelated tables.

**Cause.** Each column had a pattern of its own, and `*` and ORMs name them all. The cost had been measured for a query that names two.

**Fix.** If a transaction names all of a table's columns, one pattern matches the renaming of any of them.

**Test.** `a_reader_of_every_column_pays_for_no_name_of_one`, in `crates/testkit/tests/governance/meaning.rs`.

**Cost.** Such a reader also aborts if a column is both added and renamed while it is open. A reader of only some columns still pays for each name, and so does one of a table whose id has a byte above 127, or that gains a column before the transaction is signed. A first version of the test added one, and aborted as `reads_too_old`.
