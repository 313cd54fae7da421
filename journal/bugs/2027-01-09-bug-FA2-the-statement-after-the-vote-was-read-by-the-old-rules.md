---
state: fixed
---

# FA2: the statement after `SET RULES 3` was read by rules 2

**Found by** an independent test of the core against the promises.

**How it showed.** Just after `ENACT` had committed, the same client called `REVOKE APPROVAL` invalid, and its `PROPOSE` was rejected.

**Cause.** New rules enter the catalogue with the first block of the next epoch. The client asked for the newest catalogue, and was content with that of the last block before.

**Fix.** On a network with older rules, a client that is given the last header of an epoch waits for the next, for up to half of its time.

**Test.** `troth: golden::v2`, `statement_after_the_vote_is_read_by_the_new_rules`.

**Cost.** Four more requests a second, at a boundary only. Asking for the next header instead would have added 3 KB to a browser's first download.
