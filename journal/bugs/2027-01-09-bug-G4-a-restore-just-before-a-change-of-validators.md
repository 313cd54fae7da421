---
state: open
---

# G4: a validator that was restored just before a change of validators counts among the f

**Found by** reading, when epochs were built. Storms of rollbacks met it again, after a vouching.

**How it shows.** A folder that was restored or vouched for begins the next epoch in doubt, if the committee changes before the chain holds its takeover. That takes up to 10 s. Two such validators among four halt the chain until their operators act. Nothing is lost.

**Cause.** The new committee may hold too few copies of the takeover, so the earlier folder could enter the epoch unwarned, and vote.

**Not fixed.** The earlier folder sees what any validator sees after a crash, so it must vote. The copy cannot tell whether it has, and so must sit out those views. Three ways around that were worked through, and none was built.

- **Count the copy's disk as whole,** so that all peers' answers release it under the restart rule. But a quorum of earlier folders may have confirmed writes in the new epoch. Their copies would then start a second history, where they now wait. That trades a halt for a fork.
- **Let the copy vote only once its takeover is committed.** It then counts among the f for just as long, and a chain that needs its vote never commits anything.
- **Have `ENACT` wait for open takeovers.** Execution knows only what the chain holds, and this takeover is not there yet.

**Test.** `two_copies_whose_takeovers_the_chain_lacks` is expected to fail.
