---
state: fixed
---

# Q34: a `BEGIN` was taken for an alias

**How it showed.** An independent tester left the `;` off `SELECT count(*) FROM t` in a script. `BEGIN; DELETE FROM t; ROLLBACK;` followed. The `DELETE` committed, and the exit code was 0.

**The cause.** `begin` is not a reserved word, here or in PostgreSQL, so it became the table's alias. The search for a swallowed `BEGIN` looks only at statements that cannot be parsed.
A swallowed `COMMIT` or `ROLLBACK` passed unnoticed in the same way.

**The fix.** `troth sql` refuses a query whose last word is a table's alias, has no `AS` or quotes, and is a statement by itself: `BEGIN`, `START`, `COMMIT`, `ROLLBACK` or `ABORT`.
The first two then open a transaction that cannot commit, and the others spoil the open one. A column's alias cannot swallow a statement in this way, because `FROM` must follow it.

**The test.** `a_query_that_lacks_its_semicolon_does_not_take_the_next_statement_for_an_alias` in `crates/cli/tests/troth/transactions.rs`.

**The cost.** Such an alias needs `AS` in `troth sql`, and each statement there is split into tokens once more.

**What is unchanged.** The grammar is as it was. The libraries take one statement at a time, and the proxy reads this text as PostgreSQL does: it is a valid query, and opens no transaction.
Demanding `AS` in the grammar would have refused valid SQL in all of them, and added to the browser's download.

**Review.** An independent tester reran the first case, and put each of 19 statements without its `;` before four spellings of `BEGIN`. No later write committed. Aliases with `AS` or quotes were still accepted.
As before, a statement that is cut off just before a name takes `BEGIN` for that name, and opens no transaction. That was seen with `SELECT * FROM`, `SELECT * FROM t ORDER BY` and `SELECT * FROM t AS`. The first two fail, so the exit code is 1, but the later writes commit.
No fix of that was tried. `transactions::nor_does_a_query_that_is_cut_off_take_it_for_a_name` shows it, and is expected to fail.
