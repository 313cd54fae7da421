---
state: fixed
---

# O10: a halted chain cannot be backed up after a restart

**Found by** an independent test of the operator's tools.

**How it showed.** Two of four validators were lost, and the others restarted. `backup take` failed, and it also does with `--allow-stale`.

**Cause.** `States::anchor` and queries need a validator that has caught up since its start.

**Fix.** With `--allow-stale` the command sends `Cache-Control: max-stale`. A server then answers it from its newest certified state, as it does a validator, but in the strangers' queue. Other callers are refused as before.
A flag in the URL was the first idea, but earlier releases refuse unknown ones on some paths.

**Test.** `salvage::a_halted_chain_can_be_backed_up_after_its_validators_have_restarted`.

**What is left.** A validator that has crashed has no certificate for its last few seconds, so the backup lacks those, as its mark says. `troth disk read` and `troth disk rebuild` reach them.
