---
state: fixed
---

# P13: a file of blocks from another time made a server spin

**How it showed.** An independent tester of the operator's tools copied an older backup over a server's `data`, and interrupted the copy. In 2 of 6 runs the server stayed at `catching up` with one thread busy and nothing in its log, also after a restart.

**The cause.** The log's index points to offsets in a file of blocks. Empty blocks have one size, so a file from before a state sync holds a whole block there, with a good checksum, but of another height.
The library repairs a gap backwards from the block that ends it. If that block's height is too low, it loops without ever waiting.

**The fix.** At a start, the server reads the first block of each run of blocks. If its height is wrong, the log is damaged, and is set aside once peers have proved a state.

**The test.** `mending::a_file_of_blocks_from_an_earlier_log_is_taken_for_damage`. The fix costs one read for each run.

**Review.** An independent tester reran the first case six times on real servers. Each time the server named the misplaced block, and was ready within 5 s.
