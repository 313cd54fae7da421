---
state: fixed
---

# K21: three recipes failed when they were followed to the letter

**How it showed.** An independent tester of the operator's tools found these:

- `cp -a FOLDER BACKUP` puts a second backup inside the first. A restore then silently lacked five confirmed rows.
- It copies a link as a link, so the backup held no data if `data` was on another disk.
- A disk with only the margin of `docs/quotas.md` had no room for a state sync, so four damaged bytes in the log stopped the server for good.

**Cause.** No test ran the documented command, and the margin counted only what members can add.

**The fix.** The recipe makes a new folder for each backup, and follows links. `docs/quotas.md` asks for three times the state in free space, and a server or a mirror warns at its start if it has less.
The tester's state sync needed about twice the state. The rest is a margin, since the share of rows and indexes depends on the schema.

**Tests.** `troth: each_backup_is_a_whole_copy` runs the command that it reads from the document. `a_server_warns_if_it_has_no_room_for_a_state_sync` covers the warning. Both fail without the fix.

**What we did not do.** A state sync could make room by deleting the old state first. But that may be the last copy of a confirmed write, so it stays, and the cost is disk.

**Review.** An independent tester read the recipe and its tests, and found no fault. A disk that is short of room was not tried again.
