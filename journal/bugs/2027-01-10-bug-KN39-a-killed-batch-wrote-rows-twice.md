---
state: fixed
---

# KN39: a `BATCH` that was killed wrote rows twice when it was run again

**Found by** an independent reading of the whole repository.

**How it showed.** `BATCH UPDATE t SET n = n + 1` added 2 to the rows that the killed run had reached.

**Cause.** Its place was only in memory.

**Fix.** Each run locks a file in the home, and adds each transaction's id and range to it before that is sent. A later run of the same write takes over a file that nobody holds, settles its last transaction, and goes on from there.
The file is removed once the user has been told how the run ended. A run with another `AFTER` discards it.

**Tests.** `a_batch_that_was_killed_writes_no_row_twice_when_it_is_run_again` in `crates/troth/tests/troth/proxy/batches.rs`, and `a_write_stays_in_the_home_if_its_client_has_gone_before_its_outcome` in `by_hand.rs` beside it.

**Cost.** One more fsync for each transaction. If the killed run's last transaction was never kept, the next run must wait until that has expired.

**Wrong guesses.** Resuming every write would make a nightly `DELETE` pass over rows that have come to match since. So a write that can be repeated without harm keeps no record.
Keeping the record after a reported error would surprise whoever undoes the first part and starts again.
