---
state: fixed
---

# Q13: `EXECUTE` worked out its arguments wrongly, and stored them

**How it showed.** `EXECUTE p(nosuchfunction(NULL))` stored NULL, and `true || 'a'` stored `ta`.

**Cause.** The arguments went to the interpreter that answers tools' queries on the catalogues.

**Fix.** They are bound by `troth_sql`, as the values of an `INSERT` are, so nothing that the interpreter computes reaches the ledger. A prepared
`EXECUTE` also kept running the statement that first had the name, after `DEALLOCATE` and a new `PREPARE`. It now looks the name up each time.

**Test.** `proxy::the_arguments_of_execute_are_right_or_refused`.

**Cost.** An argument can no longer be `now()`, `ARRAY[...]` or anything else that Troth's SQL lacks.

**Review.** An independent review compared arguments that need a conversion with PostgreSQL: numbers, dates, times, text and booleans. Each agreed or was refused.
