---
state: limit
---

# G10: a first statement that was cut off ran through psql

**Found by** an independent review that cut scripts at every byte.

**How it showed.** A file with `DELETE FROM funds WHERE id = 7 AND budget = 10;` was cut before the `AND`, and `psql -f` deleted the row.

**Cause.** psql sends the rest of a file without a `;`. Those are the very bytes of `psql -c`, so the proxy could refuse them only after an earlier statement with a `;`.

**An attempt.** The proxy found psql's command line in `/proc`, and refused a write without `;` that was in none of its arguments. That also [refused `\gset` and `\gexec`](2027-01-09-bug-DF2-writes-by-gset-were-refused.md), so it was undone.

**Other options.** Demanding a `;` after `-c` too would refuse the most common way to use psql.

**A wrong guess.** We thought that a script sends a statement without `;` only at its end.

**The fix.** The bytes on the wire cannot tell, but the file can. The proxy finds the files that psql has open in `/proc`, and reads each once as psql would, with its commands and the data of each `COPY`.
A write without `;` is refused if such a file ends in one, unless it is among psql's arguments. That also covers `\i`, a redirected input and `\connect`.

**Tests.** In `troth: proxy::damaged_scripts`, `a_cut_off_first_write_changes_no_row`, which was the expected failure, and `a_damaged_file_changes_no_row_however_psql_is_given_it`.

**Cost.** A file whose only statement is a write now needs its `;`. A script with writes is parsed once more, and each lone write lists psql's open files.

**What is left.** A pipe cannot be read twice, other systems have no `/proc`, and files of over 32 MiB are not read. `echo ... | psql` without a `;` is too common to refuse. `a_cut_off_first_write_in_a_pipe_changes_no_row` is expected to fail.

## The guard is gone

The proxy now [runs a script as PostgreSQL does](../2027-01-10-the-proxy-runs-scripts-as-postgresql-does.md). So this is a limit of both, and `proxy::scripts` compares the two on these scripts.
