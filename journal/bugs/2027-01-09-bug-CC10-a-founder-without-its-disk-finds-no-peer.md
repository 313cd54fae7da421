# CC10: a founder that loses its disk finds no peer once the others have left

**Found by** an independent test of the operator's tools.

**How it showed.** It came back with its key, settings and `network.json`, and called only dead addresses. Its log advised starting those servers.

**Cause.** `servers.json` went with the disk, and a validator listens only once it has a state.

**Not fixed.** There was no time to try. It should take the proofs and addresses that its peers push while it waits for one.

**Test.** `a_founder_that_loses_its_disk_returns_although_the_other_founders_have_left`, which is expected to fail.
