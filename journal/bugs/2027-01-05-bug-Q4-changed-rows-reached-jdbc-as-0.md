---
state: fixed
---

# Q4: an `UPDATE` that changed rows reached JDBC as 0 rows

**How it showed.** JDBC reads a command tag without a count as 0 rows. The proxy sent such a tag whenever it could not prove a count.

**Causes and fixes.** A tag now always has its count, and the types no longer allow one without.

- A constant NULL in a `WHERE` became `_since = NULL`, which counted as reading the versions of the transaction's own rows. It is now `_until = NULL`.
- If the transaction's earlier writes could not be read back, the error was dropped. The statement now fails, and nothing has been sent.
- A timeout or a cancellation could fall between the commit and the count. Neither applies after the commit now. If no server proves the
  count, the statement ends in 08007, which tells programs not to redo it, with a message that says that it committed.

**Tests.** `a_null_in_a_condition_does_not_take_the_count_away`, `a_write_whose_rows_cannot_be_counted_is_refused` and
`a_write_that_has_committed_never_ends_without_its_count`, all under `proxy::`. The story `counts` expected a bare `DELETE`, and now expects the refusal.

**Cost.** A transaction can no longer update a table again after it has changed some hundreds of its rows under a key of several columns.
A statement can outlast `statement_timeout` by one query.

**Review.** An independent review ran 493 random statements in 40 transactions here and in PostgreSQL, on a key of two columns. Every count and row agreed.
