# DC4: a recovery hung if the intact validators had all moved

**Found by** an independent test of the operator's tools.

**How it showed.** After `disk recover`, the empty validators never found their peers.

**Cause.** The intact ones sent their addresses, but a validator opened its port only after its state sync.

**Fix.** It now answers them during the sync, which also fixed CC10.

**Test.** CC10's, in `finding_peers`. The case with `disk recover` was run again by hand.

**Cost.** Such a validator answers clients with 503, where it refused their connections.
