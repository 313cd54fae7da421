---
state: fixed
---

# P7: a power cut lost the end of a founding

**How it showed.** A power cut soon after `troth cluster init --tls` lost every copy of `network.json`, and all TLS keys.

**Cause.** Mirrors and TLS were added after the founding had been synced and renamed into place, and nothing synced them.

**Fix.** They are made in the draft, before its sync and its rename. The functions that add them are now private to the server's crate, so no caller can
change a published founding. Parent folders that the founding creates are synced too.

**Test.** `founding_crashes: all_that_a_founding_makes_is_synced` records each `fsync`, and wants one for every file and folder.

**Cost.** None that we noticed.

**Review.** An independent review read the order of the syncs, also for `cluster join` and `key new`, and repeated the tests. It found nothing.
