---
state: fixed
---

# N1: the chain halted for good if only the leaver had saved the epoch's last state

**Found by** an independent test of changes of epoch, with slowed disks.

**How it showed.** All servers were killed just after a dropped validator had saved the last state. After their start all ran on intact disks, and nothing could be read or written.

**Cause.** Those that stayed got the proof from the leaver, and from then on ran as followers. A follower ignored its own log, which held every block, and pulled only from the new committee, where nobody served any. A leaver that had restarted served none either.

**Fix.** A follower first executes its own log, and takes the certificate from the proof. A validator that catches up pulls from every address that it knows.
A leaver that restarts before the next epoch has a certificate offers its last blocks again. That matters where newcomers alone are a quorum, and those that stay are down.

**Tests.** `validators_that_know_of_an_epoch_reach_it_from_their_own_logs` and `a_leaver_that_has_restarted_supplies_the_blocks_that_nobody_else_has`.

**What is left.** A restarted leaver offers about an hour's blocks, or `limits.feed_bytes` of them, and no state.

**Review.** An independent review approved the fix.
