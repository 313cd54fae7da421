---
area: sql
summary: A write that validators cannot evaluate becomes a proven query, whose rows become plain statements
---

# Writes that are computed from queries

**The problem.** Object-relational mappers send `CASE` in `SET`, subqueries, `UPDATE ... FROM`, `INSERT ... SELECT` and `FOR UPDATE`. Troth refused them all, because validators evaluate only arithmetic on one row.

## Options

| Option | For | Against |
|---|---|---|
| Give validators the whole evaluator | no write ever aborts | every function, collation and price becomes a frozen rule, and joins need metering |
| Have the client run a query, and sign its result | no new rules, and one meaning of SQL | the write aborts if what it read changes, and names each row |

I chose the second. The binder first tries the old form, so a write that never aborted still does not. The compound binder supplies the scopes, joins and subqueries, so the new code only chooses outputs.

## Decisions

- Rows that get the same values share one statement with a list of keys. If the `SET` touches a unique key or a reference to its own table, each row has its own statement, in the order that upserts use.
- If a row joins several others, the client sorts them and takes the first. A server could otherwise choose the value.
- The history cannot show another table's values for `RETURNING`. Such a write asks its query again, as of the block before its commit, which the commit proves to be unchanged. `now()` would differ there, so the two together are refused.
- The locking clauses do nothing. A commit already checks every row that was read.

## Wrong guesses

- I bound the `WHERE` as a query's. The random comparison with PostgreSQL then found 4 differences in 31,451 statements: a scan takes a division by zero for NULL, and a write must fail. Conditions that compute on columns now stay with the client.
- I typed `NULL` in `SET (a, b) = (SELECT 'x', NULL)` by its column, as `INSERT ... SELECT` does. PostgreSQL does not.

## Tests

`writes_that_are_computed_from_queries_agree_with_postgresql` runs 55 forms twelve times each, alone and in transactions. `answers: planned_writes` has the races.
