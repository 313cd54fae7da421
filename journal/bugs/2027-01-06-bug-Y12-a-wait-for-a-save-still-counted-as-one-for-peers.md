---
state: fixed
---

# Y12: a wait for the server's own save could still count as a wait for its peers

**How it showed.** `passing_faults::a_slow_save_is_not_taken_for_blocks_that_peers_lack`, the test of [S6](2027-01-06-bug-S6-all-servers-waited-for-one-anothers-states.md), failed in 4 runs of 24 on a busy machine.
A server whose save hung logged `no peer has supplied the block`, and stopped to fetch a state, although that block was in its own log.

**Cause.** The executor took the log to be waiting for a save once 64 blocks were unsaved. But the log delivers blocks in batches of four, and stops as soon as another batch would exceed 64.
So it stops at 61 to 64, depending on where the last save ended.

**The fix.** Both now ask the same function whether there is room for a batch.

**Why it is safe.** The log delivers, and the saver saves, exactly as before. Only the clock that sends a server for a snapshot is held in three more cases, and each of those ends with the next save.

**Test.** `ordering::tests::the_executor_knows_when_the_log_waits_for_a_save` tries each of the four positions, and fails without the fix.

**Cost.** None is known.

**Review.** An independent tester ran S6's test unchanged, with 12 to 16 copies crowded onto 2 to 4 cores. It failed in 20 of 99 runs without the fix, and in none of 116 with it.
