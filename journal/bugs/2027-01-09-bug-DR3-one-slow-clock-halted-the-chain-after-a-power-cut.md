---
state: fixed
---

# DR3: one slow clock halted the chain after a power cut on all

**Found by** an independent review of the restart rule, on real processes, before it was merged.

**How it showed.** All four were back, and three awaited the fourth until its clock was corrected.

**Cause.** That validator could not check a notarized block, so it never entered the next view, and never promised it.

**Fix.** It also promises a view that 2f + 1 peers have entered.

**Test.** `one_slow_clock_does_not_hold_up_the_recovery_from_a_power_cut_on_all`.

**Cost.** None. By reading, the wait remains if the validator with the slow clock has not rebooted. It then counts as absent.
