---
area: sql
summary: What troth dump carries over to PostgreSQL, and why views are only comments
---

# A dump for PostgreSQL

## The problem

`pg_dump` does not run through the proxy, so a member that wanted the ledger in PostgreSQL had to export each table and write its schema by hand. Those tables were of different heights.

## The options

| Option | Why |
|---|---|
| Make `pg_dump` work through the proxy | It reads dozens of catalogues, which change with each version of PostgreSQL. It would also have no way to dump a past height or the history. |
| A script that fails at the first thing that PostgreSQL refuses | A `CHECK` may use one of Troth's own functions, and a constraint may be newer than the rows of `--as-of`. Nobody could then get their rows out. |
| **Rows and primary keys must load, and all else is tried** | Kept. Each other statement runs in a `DO` block that turns an error into a warning. |

A view is stored as a member's text, and the script often runs as a superuser. Wherever the two parsers differ, that text could become another statement, so views are written as comments. Constraints are spelt from the catalogue's own form, with every constant quoted.

**The wrong guess** was that every foreign key would load. Openhand's refers to `funds (id, charity)`, which includes a key but is none, and PostgreSQL refused it. The dump now adds that `UNIQUE` first.

## An independent review

| Tried | Result |
|---|---|
| A table of a million short rows | 49 MB of script from 87 calls, in 37 MB of memory and 1.1 s of the client's CPU |
| The same behind three liars among four servers, which omit, alter and trickle | The same bytes |
| A change of the schema and an update in mid-dump, while the reader pauses for 12 s | The rows and columns of the first height |
| A closed pipe, and a full disk | Exit codes 141 and 1 |
| A column named `xmin`, or an enumeration named like a table | **Broke.** Troth allows both, and PostgreSQL refuses the `CREATE TABLE`, so nothing loads. Such names now gain a prefix, in a replica too |
| A NUL in a `LIKE` pattern, which the check of a proposal made by hand does not look for | **Broke.** It reached the script. psql drops the rest of such a line, with the closing quotes, so the text of a later statement could become commands. Such a statement is now a comment |

One flaw is left. PostgreSQL 16 reserves `system_user`, and a `CHECK` does not quote a column of that name, so there it would test the function.
