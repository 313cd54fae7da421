---
state: limit
---

# G12: writes whose `BEGIN` was lost committed one by one

**Found by** an independent review of damaged scripts.

**How it showed.** On stdin or through psql, a `DELETE` before a `ROLLBACK` committed if its `BEGIN` had vanished.

**Cause.** On stdin the command read ahead only after a sign of damage.

**The fix.** If stdin is a regular file, it reads ahead as `-f` does. In a pipe, a `ROLLBACK` that has already arrived holds back the writes before it. A stray `COMMIT` there still does not, since those writes were meant to stay, and timing would decide whether they do.

**Test.** `troth: damaged_scripts::on_stdin_a_write_whose_begin_has_vanished`. Another test had pinned that a piped write commits before a lone `ROLLBACK`, and now ends in a `COMMIT`.

**Cost.** A piped write that is followed by a needless `ROLLBACK` is now refused. That `ROLLBACK` was an error before too.

**What cannot be fixed.** psql drops a leading comment, and sends a statement only once the one before is answered. So when the proxy must answer the `DELETE`, it has seen exactly what a sound script of that one statement sends. The same holds for a pipe that is fed line by line. Holding the write back would make its reply untrue. `a_begin_that_a_pipe_has_lost_lets_nothing_commit` is expected to fail.

**The second fix.** The proxy now [reads psql's file](2027-01-09-bug-G10-a-cut-first-statement-of-psql.md), and outside a transaction refuses the writes before a `ROLLBACK` that has no `BEGIN`. A needless `ROLLBACK` after a write therefore fails that write. The test is `a_begin_that_has_fallen_into_a_comment_lets_nothing_commit`, which was the expected failure.

**A wrong guess.** We thought that the proxy would have to follow psql's variables, conditions and included files. It is enough to look only at runs of statements that have none of those between them.

## The guard is gone

The proxy now [runs a script as PostgreSQL does](../2027-01-10-the-proxy-runs-scripts-as-postgresql-does.md). So this is a limit of both, and `proxy::scripts` compares the two on these scripts.
