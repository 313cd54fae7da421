---
state: fixed
---

# TR1: a rebooted candidate said that it was not suspect

**Found by** an independent review of recent changes.

**How it showed.** After a reboot, a candidate's status said `"suspect": false` until it had caught up and passed its checks, and only then `true`. The guide lets the `ENACT` depend on that field.

**Cause.** The field began as false, and only the loop that announces the candidate set it.

**Fix.** A candidate sets it from its vote record before it opens its port.

**Test.** `troth: candidates::a_rebooted_candidate_says_that_it_is_suspect_before_its_checks_have_passed`.

**Cost.** None.
