---
state: fixed
---

# ED4: `verify --max-age` proved the age of what retired keys had signed

**Found by** an independent test of what a client trusts.

**How it showed.** A forged answer was verified as 91 ms old, by a time reading whose reply proved that its signers had retired.

**Cause.** The command asked each server with a client of its own, and threw away the epochs that those learnt.

**Fix.** It asks all servers before it reads the file, and certifies every header against the epochs that they prove.

**Test.** `verify_does_not_prove_the_age_of_what_retired_keys_have_signed`, in `crates/troth/tests/troth/outdated_plans.rs`.

**Cost.** It waits up to 2 s for a silent server, so that the fastest cannot hide an epoch.
