---
state: fixed
---

# RE1: a transaction committed over a conflict if what it had read was replaced

**Found by** an independent check of a cluster's record under faults, and by tests of writes (WR2), answers (VA9) and clients (CL1).

**How it showed.** A payer read a budget of 500, a migration replaced the table, another transaction cut the budget to 0, and the payment still committed under `SERIALIZABLE`. Columns and views did the same.

**Cause.** Reads are reported by ids, which nobody writes once their names have passed on. Validators hold only written tables to a plan.

**Fix.** A transaction also reports the enacted proposals that take one of its names away. See [the record of a plan's meaning](../2027-01-10-a-plan-records-its-meaning.md).

**Test.** `a_transaction_neither_reads_nor_commits_by_a_name_that_has_passed_on` and `a_change_that_leaves_the_names_alone_aborts_nothing`, in `crates/testkit/tests/governance/meaning.rs`.

**Cost.** One more range in a transaction that reads, with about 15 bytes and the name for each table, column and view. A rename or a drop of something that it read aborts it even if the name goes to nobody.

**Wrong guesses.** An empty guard on each table that was read looked enough. It misses views, and aborts for a new column with a default.
