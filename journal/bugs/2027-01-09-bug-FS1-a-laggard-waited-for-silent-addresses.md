---
state: fixed
---

# FS1: a laggard kept the chain waiting while it asked silent addresses

**Found by** [the storms of absences](../2027-01-09-the-simulator-runs-whole-processes.md), in their slowest seeds.

**How it showed.** A bare quorum needed a validator that had missed four epochs. That learnt of the newest epoch, and then did nothing for 27 s. A write committed 73 s after the last start.

**Cause.** Before it follows the chain, and again before it fetches a state, a server asks every address for proofs and reads the validators' addresses. Both waits double, up to 16 and 40 s, whenever over f validators are silent.
That is meant for a slow link, but the addresses that an old folder knows are often silent for good.

**Fix.** A validator waits at most 5 s for this. Gossip and the periodic lookup, which keeps the longer waits, bring the rest, and what they bring restarts its catching up. A round of asking for proofs also ends once gossip has brought one.

**Test.** `simulation: finding_peers::a_laggard_does_not_wait_long_for_the_silent_addresses_of_leavers`. The chain resumes 38 s after the last start, and 158 s without the fix.

**Cost.** On a very slow link a state sync may begin with old addresses, and begin again when the new ones come.
