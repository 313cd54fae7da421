# CB6: the client sends and signs conditions that no server decodes

**Found by** an independent test of the clients and the proxy.

**How it showed.** Merged queries of `WITH` failed with XX001 from a depth of 62. At 61 the query was answered, and its `COMMIT` had an unknown outcome.

**Cause.** Nothing checks a plan's depth after the merging, and a transaction is checked only for its size before it is signed.

**Not fixed.** There was no time to try. Both should be checked as servers do.

**Test.** `a_condition_that_is_too_deep_for_servers_is_not_sent_to_them`, which is expected to fail.
