---
state: open
---

# ED10: retired keys stop a client that knows of their retirement

**Found by** an independent test of retired keys and caches.

**How it shows.** While the newcomers were down, `troth watch` exited with 5, and named a history that retired keys had signed.

**Cause.** After a failure a newcomer's place falls back to the leaver's address, and `or_restarted` counts that address.

**A fix to try.** Count only addresses of the newest known committee.

**Test.** The expected failure `ed10_...` in `crates/troth/tests/open-bugs`.
