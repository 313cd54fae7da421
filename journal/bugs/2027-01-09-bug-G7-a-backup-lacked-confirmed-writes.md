---
state: fixed
---

# G7: a backup lacked confirmed writes, and passed its check

**How it showed.** The manual admitted it, and an independent test of old disks and backups reproduced it. One validator was paused for 12 s, and the other three were out of reach. `backup take` exited with 0 at height 10, where 55 had been confirmed.

**Cause.** If no new block came within 10 s, the command took the highest offer, and one offer was enough.

**The fix.** Only a block that is dated after the command began counts. Without one in 30 s the command fails, and changes nothing. `--allow-stale` asks for the old behaviour. The first byte of that backup's proof is then 2, so the mark is saved in the same atomic step as the state, and `take`, `check` and `restore` warn.

**Tests.** `troth: online_backups::a_backup_that_may_lack_a_confirmed_write_is_taken_only_on_request_and_says_so`. The older test of a halted chain now gives the flag, and checks all that it did.

**Cost.** A job that backs up a halted network now fails. Earlier releases cannot read a backup that is marked as stale. Ordinary backups keep their format.

**Wrong guesses.** The first plan was to accept the highest of 2f + 1 offers. That proves nothing: a server that is out of reach may be the only one that has completed the newest certificate, and a validator offers only a certified state.
