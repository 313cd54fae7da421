---
state: fixed
---

# R2: `troth watch` ended if it began during an outage

**Found by** an independent check of a cluster's record under faults.

**How it showed.** It exited with 4 after one timeout, although it is meant to keep trying.

**Cause.** Only polls were tried again.

**The fix.** The start is tried again too. A height that the chain is proven not to have reached still ends it.

**Tests.** `troth: old_catalogues::a_watcher_that_starts_during_an_outage_waits`.

**Cost.** A mistyped address now leaves it waiting, with a note on stderr.
