---
state: fixed
---

# FC1: running servers did not trust a new TLS authority

**Found by** an independent test of the operator's tools.

**How it showed.** After the guide's change of authority, a mirror stopped following, and a validator that missed the end of an epoch never returned.

**Cause.** Servers read `tls_roots` for their own calls only at the start.

**Fix.** They look at the folder's `network.json` every second, and add any new root. Each new connection uses it. The first fix restarted a mirror within its process, which closed its clients' connections and failed an older test.

**Test.** `a_running_mirror_follows_a_validator_that_has_changed_its_authority`.

**Cost.** A removed root is still trusted until the next start.
