---
state: fixed
---

# CA4: a distant validator never rejoined while the chain moved

**Found by** an independent test with delayed links.

**How it showed.** A validator that was 1.2 s from its peers stayed some seconds behind after any restart, and voted only once the chain stopped. After a restore its doubt never ended, so the next failure halted the chain.

**Cause.** Its engine waited until its log was within four views of the newest final one. That is a second, and fetching a block took longer.

**Fix.** The log also keeps pace if it has passed the view that was the newest ten seconds ago. The condition only spares a slow link, and no argument about votes uses it. The validator still executes all that its peers first showed to be final.

**Test.** `a_distant_server_rejoins_while_the_chain_moves`.

**Cost.** After a long absence, the engine can start while ten seconds of blocks are still to be fetched.

**Review.** An independent review approved the fix.
