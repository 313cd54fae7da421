# T4: a test of damaged segments sometimes damaged the journal

**How it showed.** `segment_repair::too_many_damaged_segments_take_one_state_sync` failed once in 6 runs. The server recovered rightly, but never said "which is too many".

**Cause.** The test flipped a bit in each of 900 blocks of the file, and assumed that all of them hold segments. A save can put a frame of the store's journal
between those. A damaged journal takes a state sync at once, so the repair that the test is about was never tried.

**Fix.** The test damages the file while the server is stopped, and undoes any flip after which the journal does not open. Its assertions are unchanged.
The server still meets the damage only when a query reads it. The system did not change, so there is no cost.
