---
state: partly fixed
---

# FA5: upserts on a hot fund abort each other

**Found by** an independent test of the core against the promises.

**How it showed.** 16 clients added to one fund's budget with `ON CONFLICT DO UPDATE`. 26 committed and 259 aborted. Plain updates never aborted, and no update was lost.

**Cause.** The client computes the new row from the one that it has read, so it must report that read.

**Fix.** If every proposed row meets an existing one, the client signs a guard that the row exists, and a relative `UPDATE` with the values of `excluded` as constants. It then reports no read. That needs no new rules.
It does so only if validators' arithmetic gives the same row as its own on the row that it has read. If the key is not the primary one, another guard checks that no proposal has been enacted since.
The read still fixes the height of a transaction's later queries, and any of those has all reads reported again. The proxy reports them after a savepoint and above `READ COMMITTED`, as it does for the count of an `UPDATE`.

16 clients each ran 15 upserts on one row, among four validators. Before the fix 15 committed and 225 aborted. After it all 240 committed, and the total was right.
The comparison with PostgreSQL was run once with `RETURNING` on 5% of its writes in place of 85%, so that more took this path. Its 5,320 statements showed no difference.

**Tests.** In `answers: planned_writes`, `upserts_that_add_to_one_row_do_not_abort_each_other` compares each race with the same writes in turn, and `an_upsert_aborts_if_a_value_that_the_client_has_used_changes` has the cases that must still abort.
`troth: proxy::upserts` has one through the proxy. Two tests in `governance: replanning` now expect the code `guard_failed` for the same abort.

**Cost.** A guard for each row. It is used for at most 32 rows, and only early in a transaction, so that large batches keep their size. An abort for a deleted row names no winner.
The browser's second download stays under its ceiling, because two sorts of `RETURNING` now use the shared one.

**Other options.** Reporting only the key's existence as read would not do, since a transaction with any read also aborts for each changed row that it overwrites. Retrying inside the client, as the proxy does, would hide the aborts and still spend the quota.

**What is left.** An upsert still counts as a read if it inserts a row, or if the client must look at the existing values: for `coalesce`, `greatest` or `CASE`, for its `WHERE`, or for `RETURNING` in a transaction. Validators have no such functions, and no insert that gives way.
`an_upsert_that_only_the_client_can_compute_commits_on_a_hot_row` is expected to fail.

## Upserts on validators

Under rules 4, validators [run the upsert](../2027-01-10-a-transaction-generates-its-own-values.md#upserts), also if it inserts. The test is now `an_upsert_that_chooses_between_values_commits_on_a_hot_row`, and passes.
A text function in `SET` and a `RETURNING` that could fail still count as reads.
