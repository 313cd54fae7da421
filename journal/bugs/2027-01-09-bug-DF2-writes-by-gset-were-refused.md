---
state: fixed
---

# DF2: writes by `\gset` and `\gexec` were refused

**Found by** an independent test of the proxy's fixes.

**How it showed.** `INSERT ... RETURNING id \gset` failed with "ends in a write without `;`".

**Cause.** psql sends the bytes of a cut statement. They were refused after any statement with a `;`, and G10's fix extended that to all of a script.

**The fix, in part.** G10's fix is undone. The hint and the guide name `\; \gset`, since a plain `;` there sends the write twice.

**Test.** `troth: proxy::damaged_scripts::writes_by_gset_and_gexec_run`.

**Cost.** G10 is open on Linux again.

**The second fix.** The proxy now [reads psql's file](2027-01-09-bug-G10-a-cut-first-statement-of-psql.md). If that has such a command and is not cut off, a write without `;` runs. That mends G10 too. The test is `a_write_by_gset_runs_after_another_statement`, which was the expected failure.

**What is left.** In a pipe the older refusal stays, because without it any cut `WHERE` would run. `a_write_by_gset_runs_in_a_pipe_after_another_statement` is expected to fail.

## The guard is gone

The proxy now [runs a script as PostgreSQL does](../2027-01-10-the-proxy-runs-scripts-as-postgresql-does.md). So it refuses no sound script, and `proxy::scripts` compares the two on these scripts.
