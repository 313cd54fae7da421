---
state: fixed
---

# G5: updates succeeded on a damaged backup

**How it showed.** The manual admitted it, and an independent test of backups reproduced it. After one flipped bit, three updates exited with 0, and the restore failed.

**Cause.** An update reads only the segments that have changed.

**The fix.** Every `take` ends with the code of `backup check`, which is also what a restore reads with. It fails on damage, and says to take a new backup in another folder. It does not mend the backup.

**Tests.** `troth: online_backups::an_update_fails_if_rows_that_have_not_changed_are_damaged`.

**Cost.** Each `take` reads and hashes the whole backup, so it takes as much longer as a `check` does. It fetches no more than before. [An update now reads the backup against its checksums instead](../2027-01-10-upkeep.md).
