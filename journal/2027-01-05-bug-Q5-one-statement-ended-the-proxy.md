# Q5: one statement ended the proxy, or took any amount of memory

**How it showed.** A type with 500,000 pairs of brackets overflowed the stack, which aborts the process. A query of 399 bytes took 1.7 GB.

**Cause.** `types::named` called itself for each pair, and the interpreter copied a table for each alias without counting steps.

**Fix.** The brackets are stripped at once, and the copy is counted. Reading the rest for the same fault found more that was not counted:
long names that `*` repeats, keys of `ORDER BY`, `row_number()`, the items of `unnest` in `FROM`, and the parts of a huge text. Those are counted or bounded.
A prepared statement now counts its syntax tree, and a prepared `EXECUTE` no longer keeps a deallocated statement alive.
A `SELECT` of more constants than the protocol can count broke the connection, and is refused.

**Tests.** `proxy::no_statement_can_abort_the_proxy`, `proxy::copies_of_a_table_count_as_steps` and
`proxy::nothing_else_takes_memory_without_being_counted`.

**Cost.** In the interpreter, a value takes at most 2 MiB and a name 63 bytes.
