---
state: fixed
---

# Q24: a portal reported a write or a commit that it had not made

**How it showed.** The work on [Q23](2027-01-06-bug-Q23-a-cursor-outlived-its-rollback.md) found three more differences from PostgreSQL in the extended protocol.

- A second Execute of a portal repeated its tag, such as `INSERT 0 1`, and did nothing. A portal for `COMMIT` even outlived its transaction, and so could report the commit of a later one that stayed open.
- A query showed what its transaction had written between Bind and the first Execute. A cursor of asyncpg is bound when it is opened, and executed at its first fetch.
- The unnamed statement outlived a simple query, and a Parse that failed to replace it. A later Bind then ran the old statement.

**The cause.** The proxy put every portal back after running it, and took a query's view of the transaction at Execute.

**The fix.** A portal that has run to its tag fails with 55000, and one that ends a transaction is closed. A query shows only the writes from before its Bind. The unnamed statement and portal are dropped when PostgreSQL drops them.
A query still takes its height at Execute, so under `READ COMMITTED` it can show what others have committed since its Bind.

**The test.** `a_portal_runs_once_and_as_it_was_bound` in `proxy/by_hand.rs`. The fix cost nothing.

**Review.** An independent tester sent 300 random sequences of Bind, Execute, cursors, savepoints and writes to the proxy and to PostgreSQL 15, each until they differed. No rows differed. In 127 the proxy refused a step, and those were not examined.
In three it was laxer: a portal on which an Execute or a `FETCH` has failed can afterwards be replaced or run, where PostgreSQL refuses. It also sends the tag with a portal's last row, where PostgreSQL first suspends it.
