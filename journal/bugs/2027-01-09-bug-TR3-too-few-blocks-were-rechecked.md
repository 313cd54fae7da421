---
state: fixed
---

# TR3: a start rechecked too few blocks after a new file had begun

**Found by** an independent review of recent changes.

**How it showed.** It was found by reading. A flipped bit in one of the last 128 blocks passed the start unseen, if that block was in the file before the newest. Reading it later failed the whole log.

**Cause.** The count of blocks to recheck was set to zero after the newest section, however few that held.

**Fix.** The count goes on into the section before. That alone missed the very last value of a section, which looked like a torn write that the engine would cut off, although the engine believed it. If its file is of full length and later blocks exist, it now becomes a gap like any other.

**Test.** `the_newest_blocks_are_rechecked_although_a_new_section_has_just_begun`.

**Cost.** A start reads up to 128 more values of each kind.
