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
