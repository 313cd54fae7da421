# CB5: others' writes have a small transaction rejected for too much work

**Found by** an independent test of the clients and the proxy.

**How it showed.** A transaction ran a query that no index serves, and others inserted 300,000 rows that did not match. Its insert of one row was rejected, which no retry loop repeats.

**Cause.** `conflict::check` charges for every row that was written since the read.

**Not fixed.** There was no time to try. It should be an abort, which takes new rules, or clients should try it again.

**Test.** `writes_of_others_do_not_have_a_small_transaction_rejected_for_too_much_work`, which is expected to fail.
