# O10: a halted chain cannot be backed up after a restart

**Found by** an independent test of the operator's tools.

**How it showed.** Two of four validators were lost, and the others restarted. `backup take` failed, and it also does with `--allow-stale`.

**Cause.** `States::anchor` and queries need a validator that has caught up since its start.

**Not fixed.** There was no time to try. Servers could offer the certified state to anyone, as they do to validators.

**Test.** `a_halted_chain_can_be_backed_up_after`, which is expected to fail.
