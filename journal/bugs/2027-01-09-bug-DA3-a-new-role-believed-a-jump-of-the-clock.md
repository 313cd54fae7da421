---
state: fixed
---

# DA3: a process believed a jump of its clock once it changed its role

**Found by** an independent test of changes of epoch.

**How it showed.** Four validators became nine, and all clocks jumped an hour ahead just before the boundary. Blocks were dated an hour ahead, and no write committed once the clocks were corrected.

**Cause.** A committee that outgrows its places makes each process build a new server, which believed the first time that it read. So did an admission, a repair and a state sync.

**Fix.** The last believed reading now belongs to the process, which reads its clocks each second in every role. A new process still believes its clock, which is K8.

**Test.** `clocks::a_jump_of_the_clock_is_noticed_although_the_server_was_not_serving_then`.

**Cost.** A clock that is rightly set forward during a state sync is doubted until 2f peers agree with it.

**Review.** An independent review read the change, and found no fault.
