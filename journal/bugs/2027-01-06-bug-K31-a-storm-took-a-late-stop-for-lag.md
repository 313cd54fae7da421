---
state: fixed
---

# K31: a storm took a late stop for a server that stays behind

**How it showed.** Of 5,500 storms on new seeds, one failed with "a server stays behind on a quick machine": seed 930933 of `storms::of_4_servers`. Server 0 took no part after the faults had ended.

**The cause** was in the storm. Server 0 had stopped with "the store has run out of disk space", and nothing started it again.

1. Crashes kept the network from its first certificate for 18 s, and server 0's disk filled up meanwhile.
2. The save of that certificate failed. [By design](2027-01-05-bug-S5-restarted-peers-served-no-repair.md#states-that-had-no-certificate) that failure is logged, and left for the next save to report. A store that has failed once fails every later save.
3. The storm ended and freed the disk. Server 0 voted and confirmed a write, so the storm took it for recovered, and from then on it restarts no server that has stopped.
4. At its next save, about 3 s after the first, server 0 stopped.

[The guarantees](../../docs/guarantees.md) say that a server whose disk is full stops with an error, and must be started again. A real server would do just that, and lose nothing.

**The fix.** If a server's disk has been full since its last start, the storm now waits until it has saved a newer state, or has stopped and been started again. Only a vote and a write after that count as its recovery.
This is a further demand within the same time limit, and no check was removed. The server is unchanged.

**The tests.** The seed failed before the change, and passes with it. `saving::a_disk_that_was_full_for_the_first_certificate_stops_its_server_at_the_next_save` shows steps 2 to 4 without a storm, and that a start brings the server back with both writes.
It records what the server already did, so it passes with or without the change.

**What it cost.** Storms that end with a full disk can take one save longer, which shifts the rest of their stories.

**Wrong guesses.** We first suspected the lease of votes and the new check at the log's start, since both were recent. Neither has a part in it.

**Review.** An independent review read the change to the storm. It only adds a condition for recovery, under the same time limit, so the storm is at least as strict.
