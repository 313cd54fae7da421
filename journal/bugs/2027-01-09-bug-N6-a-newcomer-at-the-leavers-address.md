---
state: fixed
---

# N6: a newcomer at the leaver's address linked slowly

**Found by** an independent test of epochs.

**How it showed.** It took up to 23 s to link at each start, against 3 s at another port.

**Cause.** The leaver was still dialled there. Dials know a peer by its address, so the pauses after those refused calls fell on the newcomer.

**Fix.** A leaver whose address a validator has is not dialled, and a peer that is no longer tracked gives up its address. It costs nothing.

**Test.** `roster::tests::a_leaver_is_not_dialled_at_the_address_that_its_successor_has`.
