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

**The fix.** Under rules 4 the catalogue marks a new `CHECK` that depends on the zone, and sessions outside UTC cannot write to its table. A `CHECK` can now name UTC, and the closed books do. [The decision](../2027-01-10-a-check-and-the-sessions-zone.md) has the options. `answers: zones` and `troth: proxy::locales` replace the expected failure. Older `CHECK`s keep their meaning.
