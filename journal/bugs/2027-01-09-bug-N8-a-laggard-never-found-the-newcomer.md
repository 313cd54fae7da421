---
state: fixed
---

# N8: a validator that had missed a change never learnt the newcomer's address

**Found by** an independent test of epochs.

**How it showed.** Three of four validators ran on intact disks, but the one that needed a state never had f + 1 offers.

**Cause.** It read addresses by a query, which restarted peers refuse until the chain moves. A state sync also kept the peers that it began with, so the order of the starts mattered.

**Fix.** Addresses come by gossip, which needs no state. A state sync begins again, keeping what it has fetched, when the committee or a validator's URL has changed (`Roster::supersedes`).
Each validator can cause that three times in one process, so a faulty one cannot keep a state sync from ending.

**Test.** `finding_peers::a_state_sync_learns_of_a_newcomer_from_peers_that_restart_after_it_began`.

**Cost.** A state sync that begins again repeats its wait of 20 s for a new block.
