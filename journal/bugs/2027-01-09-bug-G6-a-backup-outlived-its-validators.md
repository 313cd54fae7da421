---
state: open
---

# G6: a backup cannot restart a network whose validators have left

**Found by** a review of the guides.

**How it showed.** `backup restore --lose-later-writes` refuses every validator that joined after the backup.

**Cause.** Only a quorum of the backup's committee can continue from it, and leavers delete their keys.

**Partly fixed.** `troth disk read` gives the backup's rows, proven, and a new network can be founded with them.
The same network cannot go on. If keys outside a committee could continue from its state, then so could anyone who holds a backup. To keep retired keys would expose sleeping clients to them.

**Tests.** `a_backup_restarts_a_network_whose_validators_have_left` reads the rows, and is then expected to fail.

**The way out.** `troth cluster clone --parties` founds a network from the backup with every version of its rows, and each party can check that genesis against the backup. The same network still cannot go on, which is now listed as a limit. `clones::parties_found_a_clone_from_public_keys_and_check_it_against_the_backup` replaces the expected failure.
