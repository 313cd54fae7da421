---
state: open
---

# FC3: an earlier release without its disk holds up upgraded peers

**Found by** an independent test of the operator's tools.

**How it showed.** During a rolling upgrade all four machines lost power, and one that was not yet upgraded lost its data. All four then ran, and no write committed. The log said to start that validator.

**Cause.** The rebooted validator needs the word of all its peers. The restored one waits for 2f + 1 peers that vote, and its release has no message by which to give that word while it abstains.

**Not fixed.** Its answer that it does not vote now is no promise that it never will in that view, so counting it could fork the chain. Upgrading it ends the wait, and the log and the guide now say so.

**Test.** It has none of its own, since `./check` builds no earlier release. `one_reboot_beside_a_dead_validator` is the expected failure for the same wait.
