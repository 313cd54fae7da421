---
state: fixed
---

# DM1: a restart from copies waited if its intact validator had rebooted

**Found by** an independent test that followed the guides under the restart rule.

**How it showed.** With a bare quorum, the chain never resumed.

**Cause.** The intact validator was suspect, and awaited the absent one. The recipe vouched only for the restored ones.

**Fix.** The recipe now says to vouch for it too. The chain then resumed within 4 s, with every row.

**Test.** `recipes::starting_again_from_copies_beside_an_intact_validator_that_has_rebooted`. It fails if that step is left out, or if the guide lacks it.

**Cost.** One more command.
