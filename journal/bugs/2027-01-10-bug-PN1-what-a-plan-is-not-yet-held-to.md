---
state: fixed
---

# PN1 to PN3: what a plan was not held to

**Found by** a reading of what the fixes to RE1, RE2, CL12 and ED1 leave out.

| Id | How it showed | The cause | The fix |
|---|---|---|---|
| PN1 | A transaction's later query answered otherwise after a column was widened, or after a new column had captured a name. | The query is planned by the new catalogue, and only names that had passed on were noticed. | The query is planned by the transaction's first catalogue too. It fails if it names other columns there, or if widening that catalogue's integers changes its plan. |
| PN2 | The SDK's `returned` gave computed rows in another order in another process. | Only the process that planned the write knew their order. | It runs the `INSERT`'s query again as of the block before the commit, unless generated ids tell the order. |
| PN3 | An import went on across a restart from a backup, once another client of its home had been told to follow. | Its reads and batches named no history. | They name the history of its first read. |

**Tests.** `a_transactions_query_fails_once_the_schema_has_given_it_another_meaning` in `crates/testkit/tests/governance/kept_meaning.rs`, and `an_import_does_not_go_on_in_another_history` in `crates/troth/tests/troth/histories.rs`.
PN2 has `another_client_gets_the_returned_rows_of_a_computed_insert_in_their_order` in `writes.rs` beside that.

**Cost.** After a change of the schema, each query of an open transaction is planned up to twice more. `returned` may repeat a query. If that query gives other rows the second time, as with `now()`, their order is still arbitrary.

**Wrong guesses.** Comparing the plans under the two catalogues would fail a transaction for each new index or column. For PN2, the transaction's statements cannot give the order, since the state keeps only its receipt.
