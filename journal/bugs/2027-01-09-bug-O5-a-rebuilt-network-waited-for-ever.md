---
state: fixed
---

# O5: a network that was rebuilt from an earlier epoch waited for ever

**Found by** an independent test that followed the guide for restoring.

**How it showed.** Every command of the recipe succeeded with a copy from before the last change of epoch. Each validator then ran as a follower, and logged nothing.

**Cause.** `servers.json` still had the proof of the later epoch. Only `backup restore` checked that.

**Fix.** `disk rebuild` refuses, and names the steps, unless the new data contains the last end of an epoch that the folder knows of. A validator that waits for blocks of an earlier epoch also says so in its log, which covers data that was copied by hand.
The command could have deleted the proofs itself. But they are what keeps a server from trusting retired keys, and `network.json` may hold them too, so that stays an operator's decision.

**Test.** `a_rebuild_that_gives_up_an_epoch_says_what_else_that_takes`.

**Cost.** To rebuild one validator of a running network from an old copy, its `servers.json` must now be deleted first.

**Review.** An independent review approved the fix.
