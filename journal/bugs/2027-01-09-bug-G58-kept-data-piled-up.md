---
state: partly fixed
---

# G58: old data piled up after ordinary power cuts

**Found by** a review of the code.

**How it showed.** Every state sync after a power cut left a folder `data/kept-N`.

**Cause.** Only the file `executed` could show that the fetched state covers the log, and a power cut makes that incomplete.

**Fix.** The state sync reads the log, and compares each block above the saved state with the fetched history (`BlockLog::compare`). If all are there, it keeps nothing.
Comparing only the newest was the first idea. But a log can hold blocks of a second history above those of the first.

**Tests.** `forks::nor_does_one_after_a_power_cut_if_the_log_can_be_read`.

**What is left.** Data that cannot be read is still kept, since nothing can show that it is covered. So is a log with over 4,096 blocks to compare. `a_damaged_log_leaves_nothing_behind` is expected to fail.
Deleting such a folder after some time was rejected, since it may be the last copy of a history that was given up.

**A full disk** ended a state sync and the process. The download now says so, and tries again every 15 s. The test is `a_state_sync_that_lacks_room_waits_for_it`.

**Review.** An independent review approved the fix.
