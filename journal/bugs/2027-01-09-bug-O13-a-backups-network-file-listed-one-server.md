---
state: fixed
---

# O13: a backup's `network.json` listed only the servers of `--server`

**How it showed.** An independent test of the operator's tools handed that file to the validators, as the guide says. One without data exited with `lists no peer`.

**Cause.** The command replaced the network's list of servers before it was written.

**The fix.** The servers to ask are passed apart from the network.

**Tests.** `troth: online_backups::a_backups_network_file_lists_every_server_and_is_checked_and_mended`.

**Cost.** None.

**What is left.** A backup that already has such a file keeps it. Delete the file, and the next `take` writes it again.
