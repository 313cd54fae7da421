---
state: fixed
---

# G66: a storm held a traitor to a promise

**Found by** one of 2,200 storms, on seed 92612187.

**How it showed.** A traitor of the kind `Stalls` stopped for lack of a block, which that storm allowed no server.

**Cause.** The test was wrong. That kind drops its own requests for blocks, so a gap in its log is never filled.

**Fix.** It now fetches a state, as it did in the other storms. Honest servers and other traitors are held as before. An independent review found that as strict.

**Test.** The seed draws other faults today, and passes. `only_a_validator_that_stalls_gives_up_on_blocks_that_its_peers_have` shows the cause: after 5 s without links such a traitor stops, and an honest server does not.

**Cost.** None.
