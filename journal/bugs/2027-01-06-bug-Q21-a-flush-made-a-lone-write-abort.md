---
state: fixed
---

# Q21: through pg8000, a lone UPDATE aborted

**How it showed.** An independent tester of the clients ran an `UPDATE` with a parameter in autocommit, while other connections inserted matching rows. It failed with 40001 in 15 of 15 tries, and through psycopg in none.

**The cause.** A write commits by itself, with no guard on its count, only if Sync comes next. pg8000 sends Flush first.

**The fix.** The proxy passes over Flush and Close messages that have arrived together with the Sync. It still never waits after a Flush, since the client may be waiting too.

**The test.** A story in `proxy/by_hand.rs` sends both before the Sync. Without the fix the write gets its tag before it has committed. The fix cost nothing.

**Review.** An independent tester saw the test fail on a build from before the fix.

**A second review.** Another tester ran the case through pg8000, and 15 of 15 updates committed. Eight sequences by hand had a second statement, an error, a `ROLLBACK`, a false length or the connection's end behind the Flush, and none committed early.
A Sync that arrives later than its Flush is still not seen, so such a write can fail with 40001.
