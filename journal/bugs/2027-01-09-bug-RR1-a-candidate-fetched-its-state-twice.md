---
state: fixed
---

# RR1: a candidate whose `data` had been moved away fetched its state again on admission

**Found by** an independent review that followed the guide for backups.

**How it showed.** The candidate caught up and was admitted, and then ran a second state sync. A chain that needed it halted for 20 s and that sync.

**Cause.** A follower makes no `data/log`, and a validator without that folder fetches a state.

**Fix.** A candidate makes the folder once it has a state. It has no votes that a missing log could stand for.

**Test.** `so_does_one_that_has_lost_its_data_and_it_fetches_no_second_state`.

**Cost.** None.
