---
state: fixed
---

# W8: a write commits although its `RETURNING` fails

**Found by** an independent test of transactions.

**How it showed.** `INSERT ... RETURNING id / n` with a generated id and n = 0 gave an error, and the row was stored. PostgreSQL stores nothing.

**Cause.** The client computes an expression over a generated value only after the commit.

**The fix.** Before it signs, the client tries the expressions on the values that it expects: the next ids, the next height, the newest block's date and some UUID. An error then stops the write.

**Tests.** In `answers: planned_writes`, `a_write_whose_returning_fails_on_a_generated_value_is_not_sent` and `a_write_does_not_abort_because_its_returning_was_tried`.

**Cost.** Such a write reads first, which takes one round trip, or two if it computes with an id. Plain columns need none.

**Other options.** Guards could hold validators to the ids, as they do in a transaction. But then `RETURNING 'INV-' || id` would abort beside every other insert. Refusing all expressions that can fail would refuse `id + 1`.

**What is left.** An expression can pass on the expected value and fail on the true one, which depends on the transactions before it in its block. Only validators could catch that, and they evaluate no SQL.
`a_write_whose_returning_fails_only_for_its_own_uuid_stores_nothing` is expected to fail.

## The second fix

Ids, times and versions only grow, so the expressions are now also tried on far later values: 2^30 ids and blocks on, and two hours. One that passes both trials is safe if each of its parts is monotone or cannot fail, as in `id + 1`, `'INV-' || id` or `extract(epoch FROM at)::bigint`.
For any other expression over an id, guards hold validators to the foreseen ids, so that the write aborts in place of committing. Any other over a time or a UUID is refused before it is signed, since no guard can name those.
Guarding every expression would have made ordinary inserts abort each other, and refusing all would have refused ordinary input.

The tests are `a_write_whose_returning_fails_on_a_later_id_does_not_commit_with_that_id` and `a_write_whose_returning_fails_only_for_its_own_uuid_stores_nothing`.
