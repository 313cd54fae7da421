# G58: old data piled up after ordinary power cuts

**Found by** a review of the code.

**How it showed.** Every state sync after a power cut left a folder `data/kept-N`.

**Cause.** Only the file `executed` could show that the fetched state covers the log, and a power cut makes that incomplete.

**Fix.** The state sync reads the log, and compares each block above the saved state with the fetched history (`BlockLog::compare`). If all are there, it keeps nothing.
Comparing only the newest was the first idea. But a log can hold blocks of a second history above those of the first.

**Tests.** `forks::nor_does_one_after_a_power_cut_if_the_log_can_be_read`.

**What is left.** Data that cannot be read is still kept, since nothing can show that it is covered. So is a log with over 4,096 blocks to compare. A full disk ends a state sync, as it does any server, and the next start goes on with it.

**Review.** An independent review approved the fix.
