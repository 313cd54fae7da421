---
state: fixed
---

# TE3: each driver's first query searched all processes

**Found by** an independent test of the fixes to the proxy.

**How it showed.** Beside 1,200 processes, a connection's first `SELECT 1` took 33.6 ms instead of 0.3.

**Cause.** Since TB1's fix, a proxy with a key looked for psql's process at every client's first simple query.

**Fix.** For a client that is not named psql, a lone `SELECT`, `SET` or `SHOW`, or a bare `BEGIN`, `COMMIT` or `ROLLBACK`, starts no search.

**Test.** In `troth-proxy`, `a_drivers_process_is_not_looked_for_until_it_may_write`.

**Cost.** Any other simple query, such as a write, still starts one search for its connection.

**What is left.** The same test found a rest of TB6. In a query that the proxy answers itself, such as `SELECT now(), version()`, `now()` reads the proxy's clock and moves within a transaction. No fix was tried. `now_stands_still_in_queries_on_the_catalogues` is expected to fail.

## `now()`

Such a query now takes its transaction's time, which is the date of a proven header. If it is the first to ask, that costs a round trip. The test is `now_stands_still_in_queries_on_the_catalogues`.
