---
state: fixed
---

# Q3: `= ANY($1)` deleted the wrong row

**How it showed.** With rows `Ana` and `Ana` followed by a no-break space, psycopg's `DELETE ... WHERE s = ANY(%s)` for the second deleted the first.

**Cause.** The proxy's reader of array literals trimmed all of Unicode's white space. PostgreSQL trims six ASCII characters, so drivers quote no others.

**Fix.** The reader now follows PostgreSQL's rules. Trimming only ASCII was not enough: it also dropped an escaped last space, read `\NULL` as NULL,
and accepted `{a,,b}` and `{"a"b}`.

**Tests.** `proxy::an_item_of_a_list_keeps_its_spaces` and `items_are_read_as_postgresql_reads_them`. It costs nothing.

**Review.** An independent review read the reader against PostgreSQL's rules and found no fault. `PREPARE p (int[])` was refused for the spelling of its type, and is now accepted.
asyncpg could not send a list of integers, because it first asks about the type with `WITH RECURSIVE` and `set_config`. Both now work as far as it needs
(`proxy::a_driver_can_ask_about_array_types`).
