# G10: a first statement that was cut off ran through psql

**Found by** an independent review that cut scripts at every byte.

**How it showed.** A file with `DELETE FROM funds WHERE id = 7 AND budget = 10;` was cut before the `AND`, and `psql -f` deleted the row.

**Cause.** psql sends the rest of a file without a `;`. Those are the very bytes of `psql -c`, so the proxy could refuse them only after an earlier statement with a `;`.

**The fix.** The bytes are equal, but the processes are not. The proxy already finds its client's socket in `/proc`. It now finds the psql that holds it, and refuses a write without `;` that is in none of its arguments.

**Test.** `troth: proxy::damaged_scripts::a_file_that_is_cut_off_inside_a_connections_first_write_changes_no_row`.

**Cost.** One search of `/proc` for each connection of psql that sends such a write or a `COPY`. `echo "DELETE ..." | psql` now needs its `;`, as a pipe into `troth sql` does.

**Other options.** Demanding a `;` after `-c` too would refuse the most common way to use psql.

**A wrong guess.** We had called this impossible, because we looked only at the protocol.

**What is left.** Where the process cannot be seen, only the equal bytes remain. That is so outside Linux, and behind a forwarded port. `a_cut_off_first_write_changes_no_row_although_psql_is_out_of_sight` is expected to fail.
