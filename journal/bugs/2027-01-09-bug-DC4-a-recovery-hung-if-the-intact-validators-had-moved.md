---
state: fixed
---

# DC4: a recovery hung if the intact validators had all moved

**Found by** an independent test of the operator's tools.

**How it showed.** After `disk recover`, the empty validators never found their peers.

**Cause.** The intact ones sent their addresses, but a validator opened its port only after its state sync.

**Fix.** It now answers them during the sync, which also fixed CC10.

**Test.** `recipes::a_recovery_goes_on_although_all_intact_validators_have_moved`, which fails with the program of cf1274bb.

**Cost.** Such a validator answers clients with 503, where it refused their connections.
