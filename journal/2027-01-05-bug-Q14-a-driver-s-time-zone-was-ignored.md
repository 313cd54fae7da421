# Q14: the time zone that a driver asked for was ignored

**How it showed.** From a JVM in Berlin, a `LocalDateTime` was stored an hour from where PostgreSQL stores it.

**Cause.** Settings that the proxy cannot change were dropped from the startup message, on the guess that drivers go by what they are told. JDBC does not.

**Fix.** They are checked as `SET` checks them, so such a connection is refused, with a hint. To honour a zone would change casts, periods
and the indexes on them, which servers compute in UTC.

**Test.** `proxy::a_time_zone_that_a_client_connects_with_is_not_ignored`.

**Cost.** A JVM outside UTC needs `-Duser.timezone=UTC`, even to read. A client that asks for an encoding other than UTF-8 is refused too.
