---
state: fixed
---

# DL5: a validator that was down showed as ready

**Found by** an independent test, as a lead.

**How it showed.** `troth status` showed another server that had taken the validator's address in its row.

**Cause.** A status did not say whose it was.

**Fix.** It names the server's key. Comparing numbers would have been wrong for a validator that lags by an epoch.

**Test.** `a_validator_that_is_down_is_not_ready_because_another_server_has_its_address`.

**Cost.** None. Servers of earlier releases name no key.
