---
state: fixed
---

# DR1: an admission just after a power cut halted the chain

**Found by** an independent review of the restart rule, on real processes, before it was merged.

**How it showed.** Four validators became seven by an `ENACT` soon after all had rebooted. The chain stood for good, with all seven up.

**Cause.** A rebooted candidate draws a takeover only to prove its present run. If its admission came before that was announced, it took its whole folder for a copy.

**Fix.** A takeover that was drawn for that proof no longer puts a folder in doubt. The newcomer is merely suspect.

**Test.** `candidates_that_are_admitted_just_after_a_power_cut_need_no_command`. It was not run without the fix, but the review's own case was.

**Cost.** None.
