---
state: open
---

# W6: a date beyond the calendar was clamped and stored

**Found by** an independent test of writes. V9 is the same in a cast.

**How it showed.** `SET due = due + INTERVAL '30 days'` stored 9998-12-31, and rounding the last instant gave the wrong day.

**Cause.** The period of a time outside the years 1 to 9998 is the nearest within them.

**The fix.** In a `SET`, the client wraps the time in arithmetic that overflows exactly outside the calendar, so the rules need not change. An upsert and a rounding cast check the range themselves.

**Tests.** `troth: meaning::a_time_beyond_the_calendar_is_not_taken_for_its_last_day`.

**Cost.** Eight more operators for each such value. Only the two outermost periods of a value are checked. A `CHECK` and a `WHERE` are unchanged, since a schema file must give the catalogue that it always gave.

## The second fix: conditions

An overflow would not do in a query's `WHERE`, where it counts as NULL. But the calendar repeats every 400 years, weekdays included. So the client has servers find the period of the time's remainder in that cycle, and add the whole cycles afterwards.
That is exact with the operators that rules 1 already has. It applies to the period of a computed time in the conditions of queries, writes and guards, and the client's own evaluation does the same.

The tests are in `answers: calendar`. Such an operand is evaluated twice, so only four nested periods are made exact. A partial index of rules 2 on such a period no longer serves the query that repeats its condition.

Constraints and partial indexes are declared in this way only by a proposal or under rules 3, since a schema file must give the catalogue that it always gave. `a_check_of_rules_2` is expected to fail.
