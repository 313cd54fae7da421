---
state: fixed
---

# OP5: `backup check` passed a backup whose view was damaged

**Found by** an independent test of the operators' tools.

**How it showed.** With one flipped bit in a view, the check said that every row was proven, and the next update called the backup damaged.

**Cause.** It read only the indexes that a restore copies.

**Fix.** The check and a first `take` also read every segment against its checksum.

**Tests.** `a_check_finds_all_damage_that_an_update_would`.

**Cost.** The file is read a second time. A view that was forged together with its checksums still passes, but a restore builds views anew.
