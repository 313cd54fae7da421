---
state: fixed
---

# K15: a restarted server with a slow disk never stored another block

**Who found it.** The storms with trimmed logs and slow disks, while an independent tester was checking other fixes.

**How it showed.** After all faults had healed, one server stayed at view 472 while its peers reached 2,077. It logged nothing, and fetched no state. Its peers sent it all 993 blocks that it asked for.

**Cause.** Until it may vote, a server gives its block log each newer finalization that a peer shows. The log syncs each of those, and reads fetched blocks only when none is waiting.
With syncs of 300 ms and a block every 250 ms, one always was. The log's tip never moved, so the server did not even know that it was behind.

**Fix.** The log is given a newer finalization only once it has stored the last one's block, or after 5 s. What the server knows and shows to its peers is unchanged, so no rule of voting is affected.

**Test.** `simulation: slowness::a_server_with_a_slow_disk_stores_new_blocks_after_a_restart`, which fails without the fix.

**Cost.** If a block cannot be fetched, the next is tried up to 5 s later. A disk whose syncs take over 5 s could still starve in the same way (*read*).

**Review.** An independent tester saw a real server with syncs of 300 ms store blocks after a restart, where the earlier build stored none. Its lag still grew, and once the quorum needed it, four blocks took 46 s.

**Wrong guesses.** It looked like K14, or like a wait for the server's own save. A trace showed that the executor was told of no new block at all.
