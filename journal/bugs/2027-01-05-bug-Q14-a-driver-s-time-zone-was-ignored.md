---
state: fixed
---

# Q14: the time zone that a driver asked for was ignored

**How it showed.** From a JVM in Berlin, a `LocalDateTime` was stored an hour from where PostgreSQL stores it.

**Cause.** Settings that the proxy cannot change were dropped from the startup message, on the guess that drivers go by what they are told. JDBC does not.

**Fix.** They are checked as `SET` checks them, so such a connection is refused, with a hint. To honour a zone would change casts, periods
and the indexes on them, which servers compute in UTC.

**Test.** `proxy::a_time_zone_that_a_client_connects_with_is_not_ignored`.

**Cost.** A JVM outside UTC needs `-Duser.timezone=UTC`, even to read. A client that asks for an encoding other than UTF-8 is refused too.

**Review.** An independent review found that the refusal kept every JVM outside UTC from even reading. Such a client now connects, and only a statement that depends on the zone is refused
(`bind/zone.rs`), so the cost above no longer holds for time zones. Of 5,000 random statements on times in Asia/Kolkata, 2,507 were answered, and none with other values than PostgreSQL's.
JDBC in Berlin was compared by hand. The test now expects the refusal of each such statement, where it expected that of the connection.

**Review.** A second independent review read that change, and found one way past it. A zone in the startup message's `options` overrode the zone that the driver sent as a parameter, where PostgreSQL lets the parameter win.
So a JVM in Berlin with `options=-c TimeZone=UTC` stored a local time an hour from where PostgreSQL does. All settings are now applied in PostgreSQL's order, and the same test covers it.
It also found that a statement which was prepared outside UTC, and run after `SET TIME ZONE 'UTC'`, had its constants read in UTC, where PostgreSQL keeps the earlier zone. Such a statement now keeps its refusals, and the same test covers that.
