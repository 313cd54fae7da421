---
state: fixed
---

# Q31: the shell dropped SQL that was pasted after a backslash command

**How it showed.** Inside a transaction, an independent tester pasted `\timing on` and a debit as two lines, typed the credit, and committed. Only the credit was written.
After a paste of `\x` and `BEGIN;`, an `UPDATE` committed by itself, and `ROLLBACK` undid nothing. The only sign was a complaint about the setting.

**The cause.** A terminal hands a paste over as one entry. If the entry began with a command, the shell took all of its lines for that command. It refused the command, but did not tell the transaction.

**The fix.** A command at the start of an entry takes only its own line, and the shell goes on with the rest.
A command that is refused now counts as a failed statement: it spoils the open transaction, or opens a spoiled one if its line holds a `BEGIN`. That covers `\x on; BEGIN;` on one line, and psql's `\i FILE`, which stands for statements that did not run.

**The tests.** `sql_that_is_pasted_after_a_command_is_run` and `a_refused_command_counts_as_a_failed_statement` in `crates/cli/tests/troth/shell.rs` paste into the real shell on a pseudo-terminal.

**The cost.** A mistyped command spoils the open transaction, which it does not in psql. `\d` of a table that does not exist spoils nothing.

**What is unchanged.** A command that follows SQL or a comment within one paste is read as SQL, as in a script. It is refused together with the statement after it, and that spoils the transaction.

**Review.** An independent tester reran the first case, and gave 34 sequences of pastes to the builds from before and after the fix. None committed half of a transaction with the fix.
One thing is new: SQL that is pasted after a refused command now runs, as it always did when typed. So outside a transaction, a paste of psql's `\set AUTOCOMMIT off`, an `UPDATE` and `ROLLBACK;` commits the `UPDATE`, where it had run nothing. So does one that begins with `\if false`.
As before, `\d BEGIN;` on one line asks for a table of that name, and opens no transaction.
