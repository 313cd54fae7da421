---
state: fixed
---

# RS1: restarts after an epoch's last block left the epoch open for good

**Found by** a storm of rollbacks among twelve validators in the simulator (seed 10025).

**How it showed.** Eight validators restarted after the epoch's last block was final, but before its header had a certificate. Three others had been cut off and had missed that block, and one lied. The eight signed the header, the three never did, and the chain stood still.
It needs no rollback and no reboot: among four, two crashes beside one dead validator and one that lags are enough.

**Cause.** The engine runs on for some views after the last block, and nobody executes those. A validator that restarts then is shown a final view that it can never execute, so its engine never starts.
Only a running engine's pacemaker repeated the newest finalization, and a laggard that has not restarted asks nobody for one.

**Fix.** A starting validator that makes no progress towards a final block repeats the newest finalization too.

**Test.** `servers_that_restart_after_the_last_block_bring_a_laggard_to_sign_it` fails without the fix.

**Cost.** One certificate every 2 s to each peer, while that lasts.

**Wrong guess.** A first version ran the pacemaker's repetition from every start. Its timer changed the order of events in every simulated story, and `large_blocks_get_around_a_missing_link`, in which nobody restarts, then took 90 s against its limit of 48 s.
The present fix does nothing in an ordinary start. But that run shows that large blocks can be twice as slow around a missing link as the test's own seed suggests, and the cause of that has not been looked for.
