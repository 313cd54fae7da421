---
state: fixed
---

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

**Review.** An independent review found that the bounds held for each client, but not for all together: six clients took 2.1 GB, and 200 may connect. Open portals were not counted at all.
Now what clients keep comes out of one budget, and long statements and costly queries on the catalogues take turns (`proxy/memory.rs`). The same six clients take 0.5 GB.
The test is `proxy::all_clients_together_keep_bounded_memory`; the turns were measured by hand. The cost is that such statements wait for each other, and that a client which keeps over 2 MiB can be refused.
That left a short statement with deeply nested `BETWEEN`, which took 50 MB without a turn (20 clients took 1 GB). Each `BETWEEN` copies its left side, and every statement was allowed the work of the longest.
The allowance now grows with the text and the parameters, so a statement that takes no turn copies at most about 5 MB (*computed*). The test is `proxy::a_short_statement_takes_little_memory`.
The cost is that a short statement with over about 14 nested `BETWEEN`s, or one that repeats its parameters to over 1 MiB, is refused as too intricate.

**Review.** A second independent review read `proxy/memory.rs` and its callers. It found no count that is not given back, and no turn that is held while a socket is awaited.

**Review.** A third independent tester found four kinds of copy that the allowance did not count, and one statement of 2 KB still took 4 GB. `ORDER BY 1, 1, ...` and `GROUP BY` copied an output's formula for each key.
`LIKE` on an enumeration became a list of its labels. Each comparison of an `ASSERT` copied its subquery's condition. Those three now count as work. And every expression's type held a copy of its enumeration's labels, which are now shared.
The test is `proxy::a_short_statement_that_repeats_its_parts_takes_little_memory`. No format changed. The cost is that a short statement is refused if it matches patterns against over about 65,000 labels in all.
This took a browser's download past its limit of 280 KB, so the build now drops the hashes from the names of the module's imports. That saves 1.2 KB, and leaves 279.0.
