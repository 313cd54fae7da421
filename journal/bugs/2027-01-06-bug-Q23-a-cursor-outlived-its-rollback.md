---
state: fixed
---

# Q23: a cursor outlived the rollback of its transaction

**How it showed.** An independent tester of the clients suspected it, and a comparison with PostgreSQL 15 confirmed it. After `ROLLBACK`, or a commit that failed, the proxy still fetched from a cursor that the transaction had declared `WITH HOLD`.
After `ROLLBACK TO` it fetched from any cursor or portal that had been opened since the savepoint. PostgreSQL has closed all of those. The rows were proven, and never showed a write that was undone.

**The cause.** The end of a transaction kept every held cursor, and `ROLLBACK TO` closed only those that showed an undone write.

**The fix.** Portals are numbered as they are opened. A savepoint and a commit each note the count, and a rollback closes the portals from there on. A lone `DECLARE` without `BEGIN` or `WITH HOLD` now fails with 25P01, as in PostgreSQL.

**The test.** `a_rollback_closes_the_cursors` in `proxy/by_hand.rs`. By hand, 4,000 random sequences of cursors, portals, savepoints and writes were also sent to both, and the proxy gave no rows that PostgreSQL did not.
It is still laxer in two ways. It refuses a statement in a failed transaction at Execute and not at Bind, and it forgets a portal whose Execute has failed.

**A changed test.** The story `undone` fetched from a cursor that was declared after the savepoint, which PostgreSQL refuses. It now declares that cursor before the savepoint.

**The cost.** None.

**Review.** An independent tester sent the cursors of both versions of `undone` to PostgreSQL 15. It refuses the old version's `FETCH ALL early` with 34000, so that test was wrong. It answers the new one, and refuses `late`, as the proxy does.
The new version is as strict: it has the same assertions, so a cursor from before the undone write must survive and must not show it. The case that it gave up is now in `a_rollback_closes_the_cursors`, with PostgreSQL's ending.
