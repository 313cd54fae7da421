---
state: fixed
---

# D4: the proxy answered by an old schema

**Found by** an independent test of the clients and the proxy. R4 has the same cause, and failed a query at a new label.

**How it showed.** After `ADD COLUMN`, the first `NATURAL JOIN` of a new proxy gave two rows where one was right.

**Cause.** The proxy fetched the catalogue only for `*`, and never planned again.

**The fix.** That of [D1](2027-01-09-bug-D1-an-upsert-went-by-a-dropped-unique.md). If the columns of a prepared statement change, it fails with 0A000 as in PostgreSQL. A simple query is prepared again, since its client has not been told the columns yet.

**Tests.** `troth: proxy::old_catalogues`.

**Cost.** One more round trip if the scans change. A query that reads labels as text takes one fewer.
