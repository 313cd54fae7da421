---
state: fixed
---

# S3: a state sync needed more memory than the servers that held the state

**How it showed.** Four servers of 512 MB held a member's rows. One lost its disk, fetched them all, and stopped, asking for 586 MB.

**The cause.** A load never parked a segment that is only a tail, since that wastes most of a block of the file. A writer can make any number of those. A running server parks them.

**The fix.** A load parks them too, once all its tries together hold an eighth of their share. That is the excess which a start allows, so a load fits wherever its crowns do.
The prototype had a limit for each trie, which a schema with very many indexes could have added up beyond that.

**The test.** `memory_peaks: a_state_sync_needs_no_more_memory_than_the_servers_that_hold_the_state`. Under a real cap, the fourth server now installs the snapshot.

**The cost.** Each such segment takes 4 KiB of the file.

**Review.** An independent review read the fix, and found no fault. Parking changes where a tail is kept and not its seal, so the root of a load does not depend on the memory. It did not repeat the run under a cap.
