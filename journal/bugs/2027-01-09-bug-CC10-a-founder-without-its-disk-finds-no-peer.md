---
state: fixed
---

# CC10: a founder that loses its disk finds no peer once the others have left

**Found by** an independent test of the operator's tools.

**How it showed.** It came back with its key, settings and `network.json`, and called only dead addresses. Its log advised starting those servers.

**Cause.** `servers.json` went with the disk, and a validator listens only once it has a state.

**Fix.** While a validator fetches a state, its port for clients answers gossip and refuses all else.
That alone was the first plan, but peers gossiped only during a halt. A validator whose chain runs now calls those to which it has no link.

**Test.** `finding_peers::a_founder_that_loses_its_disk_returns_although_the_other_founders_have_left`.

**Cost.** Each validator calls each absent one every 5 s. A validator that is fetching a state refuses requests, where it used to refuse connections.

**Review.** An independent review approved the fix.
