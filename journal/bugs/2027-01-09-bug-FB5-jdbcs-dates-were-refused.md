---
state: fixed
---

# FB5: JDBC's `setDate` was always refused

**Found by** an independent test of the clients and connectors.

**How it showed.** The proxy answered 22P02 to `2026-03-04 +00`, and to the offsets with seconds that pgx writes.

**Cause.** The reader of times wanted a time of day before an offset, and knew no seconds in one.

**Fix.** It takes both, as PostgreSQL does. An import still refuses a date with an offset, since in a file `2026-03-04 -12:00` may mean noon.

**Test.** `troth-model: offsets_are_read_as_drivers_write_them`.

**Cost.** None.

The same test could not connect Rails, which needs `regprocedure`. The guide does not list Rails, so that would be a feature.
