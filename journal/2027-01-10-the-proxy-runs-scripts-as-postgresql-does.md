---
area: proxy
summary: The proxy no longer reads psql's files or guesses at cut scripts, since the guesses lost sound writes
---

# The proxy runs scripts as PostgreSQL does

**The problem.** To refuse the writes of a cut script, the proxy found psql's process in `/proc`, read its arguments and its open files with a second parser, and took its version from the name of its folder. Thirteen bug entries concern that guard.
A comparison with PostgreSQL 15 showed that it still let six of seven damaged scripts through, and refused five sound ones. For three of those psql exited with 0, and the write was missing.

| Option | Result |
|---|---|
| Mend the five cases | A pipe cannot be read twice, and other systems have no `/proc`. Each earlier mend had refused another sound script |
| Keep only the guesses that need no files, such as a write without `;` after one with it | Those refuse `\gset` and `\gexec` (DF2) |
| Guess nothing | A cut script runs, as on PostgreSQL. About 750 lines go |

We chose the last. A cut script is a legal script, and only the program that reads the file can see where it ends. `troth sql -f` is such a program, and keeps its checks.

**A failed `BEGIN`.** The proxy also took a failed statement that looked like a `BEGIN` for one, and opened a failed transaction. That was a guess too, and the random comparison with PostgreSQL needed a wrapper to undo it. It is gone.
One exact rule is left. The proxy refuses a whole message if it holds SQL that Troth lacks, or is too long, whereas PostgreSQL would have run the `BEGIN` in it. That session is left in a failed transaction.
An isolation level that does not exist is now a syntax error, as in PostgreSQL, and so begins nothing.

**What still differs.** Troth's own SQL takes `begin` and its kin as names only in quotes, so the proxy refuses `SELECT * FROM t begin` where PostgreSQL answers. Neither begins a transaction, so the same rows are left.
A write cannot have an alias yet, so the proxy refuses the cut `DELETE FROM t WH`, which empties the table on PostgreSQL.

**The tests.** `proxy::scripts` has the scripts of the old tests, sound and damaged. It runs each on the proxy and on PostgreSQL, and compares psql's exit code, its output and the rows that are left.
