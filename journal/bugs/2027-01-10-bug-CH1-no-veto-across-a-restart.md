---
state: fixed
---

# CH1: no witness vetoed a rollback to before a restart

**Found by** an independent test of the chain on real processes.

**How it showed.** After a restart from a backup, all disks went back to a snapshot of the first history. It resumed, and a strict read proved that a confirmed row was absent.

**Cause.** Evidence needed a later view and a later date than the validator's, and the first history had passed the naming block's view.

**Fix.** A restart header of the validator's epoch is evidence whatever its view and date, until the validator has executed a naming block. One of an earlier epoch is evidence if over f of today's validators signed it, and witnesses show those in a halt. Under rules 3, a later date in a view that the validator has executed is evidence too.

**Tests.** `a_witness_vetoes_a_rollback_to_before_a_restart`, the test after it, and three in `veto.rs`.

**Cost.** A first history that has gone on after an unvetoed rollback can be vetoed at any later power cut on all, until its operators declare a restart. Keeping the condition on dates would have avoided that, but would have missed a first history whose dates were ahead. See [the decision](../2027-01-10-histories-are-ordered-by-proofs.md).
