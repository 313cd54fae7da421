---
state: fixed
---

# DA2: a larger committee kept small servers from their next start

**Found by** an independent test of changes of epoch under a cap on memory.

**How it showed.** Four validators of 1,200 MB became seven, and all voted. After a crash, each exited because it needed 1,233 MB, and so did a mirror.

**Cause.** The least memory grows with the committee, and is checked only at a start.

**Fix.** A folder that has run before, in a network whose first epoch has ended, starts with the reserve for as many validators as fit, and warns. It had been running with no more than that. A new folder is still refused.

**Test.** `a_server_that_its_committee_has_outgrown_reserves_for_as_many_as_fit`. A small machine can be staged only with the rights of root, so the whole case was run by hand.

**Cost.** Until its operator adds memory, faulty validators could make such a server run out. A running server learns that it is short only at its next start.

**Review.** An independent review found that a folder whose `data` had been moved away was still refused, so `executed` counts too.
