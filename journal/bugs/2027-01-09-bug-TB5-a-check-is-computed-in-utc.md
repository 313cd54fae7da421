---
state: fixed
---

# TB5: a `CHECK` is computed in UTC in a session of another zone

**Found by** an independent test of the proxy.

**How it showed.** Under `CHECK (d <= current_date)`, a client east of UTC had today's date rejected each morning, and one west of it stored tomorrow's.

**Cause.** Validators compute a `CHECK`, and a transaction names no zone.

**Not fixed.** No fix was built, since both candidates are worse. If a transaction named its zone, each writer could choose what a shared rule means, and reopen a closed month for twelve hours.
Refusing such writes with 0A000 would shut every JDBC program outside UTC out of the closed books, whose `period_is_open` uses `date_trunc`. Refusing only those whose result differs needs the block's time, which the client does not know.
The guide now says that constraints go by UTC.

**Test.** `troth: proxy::known_issues::a_check_goes_by_the_sessions_time_zone` is expected to fail.

**The fix.** A new `CHECK` that depends on the writer's zone is refused when it is declared, and can name UTC and an offset instead. [The decision](../2027-01-10-a-check-and-the-sessions-zone.md) has the options. The expected failure asked for each writer's own zone, which a shared rule cannot have. `answers: zones` and `troth: proxy::locales` replace it, and store its row from three zones. Older `CHECK`s keep their meaning.
