---
state: limit
---

# G11: `psql -1` and `COPY` stored the first part of a cut script

**Found by** an independent review that cut scripts at every byte.

**How it showed.** `psql -1` committed a script that had lost its `ROLLBACK`. A dump that was cut between two rows stored those before the cut.

**Cause.** psql adds a `COMMIT` of its own, and takes the end of the file for the end of the data.

**The fix.** psql's own statements have no `;`. So a bare `COMMIT` is refused if the script has sent a `BEGIN;` inside psql's transaction. The data of a `COPY` that psql has read from a script must end in `\.`.

[DF1](2027-01-09-bug-DF1-a-backslash-copy-with-a-semicolon-was-refused.md) and [DF3](2027-01-09-bug-DF3-psql-committed-a-cut-second-transaction.md) correct both parts.

**Tests.** In `troth: proxy::damaged_scripts`, `a_single_transaction_of_psql_does_not_commit` and `a_dump_that_is_cut_off_between_rows_stores_none`.

**Cost.** A script that ends in rows without the marker is refused, with the hint to add it.

**What is left.** A script without `BEGIN` that is cut between statements is a sound, shorter script, byte for byte. `a_file_without_begin_that_is_cut_off_between_statements_commits_nothing` is expected to fail.

As far as we know, psql 18 no longer passes the marker on, so there a whole dump and a cut one look alike. Only psql 15 was run. The protocol does not give psql's version, so the marker is demanded only if the folder of the running program names one up to 17.

## The guard is gone

The proxy now [runs a script as PostgreSQL does](../2027-01-10-the-proxy-runs-scripts-as-postgresql-does.md). So this is a limit of both, and `proxy::scripts` compares the two on these scripts.
