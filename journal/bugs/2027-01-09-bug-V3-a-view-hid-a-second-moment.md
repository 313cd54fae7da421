---
state: fixed
---

# V3: a view, a subquery or WITH hid a second moment

**Found by** an independent comparison of answers with PostgreSQL.

**How it showed.** A view `EXCEPT` its table as of the past was empty after a change. A view with `AS OF` moved the whole query to the past.

**Cause.** The check went by the names in the statement.

**The fix.** It follows stored tables wherever they are bound, and an `AS OF` dates all that its source reads. A view with `AS OF` can still be read alone, or beside the same `AS OF`. Refusing such views would not have helped networks that have one.

**Tests.** `troth: meaning::nothing_hides_a_second_moment`.

**Cost.** Those queries are refused, and so are their saved answers, with the reason.

**The second fix.** An `AS OF` in the outermost `FROM` still stood for every other mention of its table. So `pay a JOIN pay AS OF HEIGHT 0 b` proved that nothing had changed.
Planner 4 refuses such a join. Views and older saved answers keep it, since it was documented and nobody can rewrite them. A program that meant one moment must repeat the `AS OF`.

**Wrong guesses.** We had kept the exception because the app relied on it. The app only joins other tables that way, which is still allowed.
We then removed it altogether, and so refused an ordinary `FROM t AS OF ... WHERE EXISTS (SELECT ... FROM t ...)`. Such a subquery still shows the moment of its query, as documented.
