---
state: fixed
---

# DM3: a late validator with the first history's proofs cannot end the wait after reboots

**Found by** an independent test that followed the guides under the restart rule.

**How it shows.** The three validators of a second history reboot, and await the fourth. That one has no `data`, but its `servers.json` proves an epoch of the first history. It never fetches a state.

**Cause.** O9's fix needed a header under 30 s old, and the chain stood still. Validators that have just started also refuse a plain query.

**Fix.** The server asks each validator for its newest certified header, of any age. An old one counts if over f validators show one, so liars alone cannot replay it. Over f of the server's own newest committee must still have signed it.

**Test.** `a_validator_with_proofs_of_the_first_history_ends_the_wait_of_a_second_that_has_rebooted`.

**Cost.** Without TLS, whoever controls a waiting server's network can replay the header of a second history that was given up in its turn. That server then stays out until it is restarted.
