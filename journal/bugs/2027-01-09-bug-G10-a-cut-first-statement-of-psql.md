# G10: a first statement that was cut off ran through psql

**Found by** an independent review that cut scripts at every byte.

**How it showed.** A file with `DELETE FROM funds WHERE id = 7 AND budget = 10;` was cut before the `AND`, and `psql -f` deleted the row.

**Cause.** psql sends the rest of a file without a `;`. Those are the very bytes of `psql -c`, so the proxy could refuse them only after an earlier statement with a `;`.

**An attempt.** The proxy found psql's command line in `/proc`, and refused a write without `;` that was in none of its arguments. That also [refused `\gset` and `\gexec`](2027-01-09-bug-DF2-writes-by-gset-were-refused.md), so it was undone.

**Other options.** Demanding a `;` after `-c` too would refuse the most common way to use psql.

**A wrong guess.** We thought that a script sends a statement without `;` only at its end.

**What is left.** The bug is open. `a_cut_off_first_write_changes_no_row` is expected to fail.
