---
state: fixed
---

# CB6: the client sends and signs conditions that no server decodes

**Found by** an independent test of the clients and the proxy.

**How it showed.** Merged queries of `WITH` failed with XX001 from a depth of 62. At 61 the query was answered, and its `COMMIT` had an unknown outcome.

**Cause.** Nothing checks a plan's depth after the merging, and a transaction is checked only for its size before it is signed.

**The fix.** A condition that is over 56 deep stays with the client, which leaves room for what scans and transactions put around it. So those queries are answered, and commit.
A write's `WHERE`, `SET` or `ASSERT` that servers could not decode is refused before it is signed.

**Test.** `troth: meaning::a_condition_that_is_too_deep_for_servers_is_left_to_the_client`.

**Cost.** Such a condition does not narrow what its transaction counts as read. Older saved answers keep their scans.
