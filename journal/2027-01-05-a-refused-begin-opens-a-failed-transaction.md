---
area: sql
summary: A statement that was probably meant as `BEGIN` opens a transaction that cannot commit
---

# A refused BEGIN opens a failed transaction

`troth sql` goes on after an error. An independent review ran `BEGIN ISOLATION LEVEL REPEATABLE READ; UPDATE …; ROLLBACK;`: the `BEGIN` was refused,
the `UPDATE` committed by itself, and `ROLLBACK` said `ok`. That script now runs as in PostgreSQL. But some `BEGIN` will always be refused, if only for a typo.

| Option | Verdict |
|---|---|
| Accept more forms of `BEGIN` | Done for all of PostgreSQL's modes. It does not close the class |
| Stop a script at its first error, or hold back every write after any syntax error | Safe, but scripts rely on a failed statement not affecting the next |
| Refuse a `ROLLBACK` of nothing | It comes after the harm, and scripts send one after a failed `COMMIT`. It now prints a note |
| Guess whether a refused statement was meant as a `BEGIN` | Chosen. A wrong guess only holds back writes until the transaction is ended |

The guess takes a first word within two edits of `BEGIN`, `START` or `SAVEPOINT`, or `BEGIN` or `START TRANSACTION` anywhere in a statement that does not
parse. The second rule is for psql's `\set` and MySQL's `#` comments, which have no `;` and swallow the next line. A statement that looks nothing
like these is an ordinary error.

A nested `BEGIN` had the same fault: the inner `COMMIT` ended the transaction, and the rest of the outer one committed write by write. Now each `BEGIN` needs its own
`COMMIT`, or one `ROLLBACK`. The proxy ignores a nested `BEGIN`, as PostgreSQL does, because drivers send them. It departs from PostgreSQL in one
way: a `BEGIN` that fails, or that an earlier error in the same message skips, leaves a failed transaction.

The SDKs needed no change. Their transactions are objects, and `BEGIN` as a statement is always an error that the caller sees.
