---
state: fixed
---

# TE2: a long here-document and a prepared query were refused

**Found by** an independent test of the fixes to the proxy.

**How it showed.** The rows of a `\copy` in a here-document needed a `\.` once they passed 64 KiB. The `EXECUTE` of a query before a stray `ROLLBACK` was refused as a write.

**Cause.** bash passes a long here-document as a deleted file, which TB3's fix took for a stored script. TB2's fix counted every `EXECUTE` as a write.

**Fix.** A deleted standard input whose data ends with a line end needs no marker. The guard looks up what an `EXECUTE` runs.

**Tests.** In `troth: proxy::damaged_scripts`, `the_rows_of_a_here_document_need_no_marker` and `a_prepared_query_runs_before_a_stray_rollback`.

**Cost.** As in a pipe, a cut between such rows is missed, which is part of G11.

**What is left.** In a pipe, a text of two statements from `\gexec` is refused if its last write has neither `WHERE` nor `;`. That is part of DF2. The proxy gets the same bytes from a cut script, so undoing it would let that empty a table again.

## The guard is gone

The proxy now [runs a script as PostgreSQL does](../2027-01-10-the-proxy-runs-scripts-as-postgresql-does.md). So it refuses no sound script, and `proxy::scripts` compares the two on these scripts.
