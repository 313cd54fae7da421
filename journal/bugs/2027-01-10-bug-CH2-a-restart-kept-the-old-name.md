---
state: fixed
---

# CH2: a second restart kept the old name

**Found by** an independent test of the chain on real processes.

**How it showed.** With `timing.clock_ahead_s` set, a second restart from a backup made no naming block, so one height had two headers under one name.

**Cause.** The operator's word was dated by the machine's clock, and the first restart by the network's. The first restart thus seemed to answer the word.

**Fix.** The setting is added to the word's date, also in a file of 0.3.0. The file also lists the histories that the folder or its backup knew of, and none of those answers the call.

**Tests.** `a_second_restart_gets_its_own_name_although_the_networks_time_is_ahead`.

**A wrong guess.** Comparing no dates at all is not enough. A validator with an older backup meets the first restart only as it catches up with a peer's newer one, and would take it for the answer. So both conditions must hold. Failing either only makes a late validator call once more.
