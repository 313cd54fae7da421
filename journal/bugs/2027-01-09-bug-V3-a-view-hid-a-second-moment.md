# V3: a view, a subquery or WITH hid a second moment

**Found by** an independent comparison of answers with PostgreSQL.

**How it showed.** A view `EXCEPT` its table as of the past was empty after a change. A view with `AS OF` moved the whole query to the past.

**Cause.** The check went by the names in the statement.

**The fix.** It follows stored tables wherever they are bound, and an `AS OF` dates all that its source reads. A view with `AS OF` can still be read alone, or beside the same `AS OF`. Refusing such views would not have helped networks that have one.

**Tests.** `troth: meaning::nothing_hides_a_second_moment`.

**Cost.** Those queries are refused, and so are their saved answers, with the reason.

**What is left.** An `AS OF` in the outermost `FROM` holds for the whole query, also in a join of a table with itself. That is documented, and the app relies on it.
