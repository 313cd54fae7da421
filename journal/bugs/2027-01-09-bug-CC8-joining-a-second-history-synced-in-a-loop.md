---
state: fixed
---

# CC8: a validator that joined a second history with its old log ran state syncs in a loop

**Found by** an independent test of the operator's tools.

**How it showed.** A late validator had its log, but neither its state nor `executed`. It fetched the whole state 34 times, and left as many folders `data/kept-N`, until the second history had passed the end of that log.

If the second history was already the longer, it served the old log's blocks to followers, who took it for a liar (CC11).

**Cause.** A log that was kept also stayed in use, so the engine delivered the first history's blocks after each snapshot.

**Fix.** If the record of executed blocks does not cover the log, a state sync compares the log's newest block with the fetched history. A log of another history is kept, and then set aside.
Setting every uncompared log aside would have been simpler, but after an ordinary power cut the chain may need its votes and blocks.

**Test.** `a_server_with_only_a_log_of_the_first_history_keeps_that_once_and_joins`, which also recovers the write from what was kept.

**Cost.** Such a state sync reads the index of the log once more.

**Review.** An independent review approved the fix.

CC11 has its own test, `forks::a_server_that_has_joined_the_second_history_serves_no_block_of_the_first`.
