---
state: fixed
---

# CH4: a witness without `servers.json` vetoed nothing across an epoch's end

**Found by** an independent test of the chain on real processes.

**How it showed.** The file was deleted, the witness started again in an outage, and the disks went back to an earlier epoch. A confirmed row was lost.

**Cause.** The witness took the epoch's end from that file, and validators cannot check a later epoch's header.

**Fix.** It saves the proofs that lead to its header in `witnessed-epochs`, before the header. They are not fed back into `servers.json`, which operators delete in order to forget them.

**Tests.** `so_does_one_that_has_lost_its_list_of_servers`.

**Cost.** One more synced file for each epoch.
