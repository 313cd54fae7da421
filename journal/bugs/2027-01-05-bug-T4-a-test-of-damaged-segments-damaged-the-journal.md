---
state: fixed
---

# T4: a test of damaged segments sometimes damaged the journal

**How it showed.** `segment_repair::too_many_damaged_segments_take_one_state_sync` failed once in 6 runs. The server recovered rightly, but never said "which is too many".

**Cause.** The test flipped a bit in each of 900 blocks of the file, and assumed that all of them hold segments. A save can put a frame of the store's journal
between those. A damaged journal takes a state sync at once, so the repair that the test is about was never tried.

**Fix.** While the server is stopped, the test finds the blocks whose damage leaves the journal readable. It damages those of them that are still the same once the server runs.
Its assertions are unchanged. The system did not change, so there is no cost.

**Review.** The first fix damaged a stopped server, where the test had damaged a running one. An independent review found that less strict, and put the old order back.
A second review compared that with the test at 663fb55, and found it as strict: the same queries meet the damage in a running server, under the same assertions.
