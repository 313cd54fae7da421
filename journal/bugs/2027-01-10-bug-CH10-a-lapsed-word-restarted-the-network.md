---
state: fixed
---

# CH10: a word that a reboot had cancelled still restarted the network

**Found by** an independent test of the chain on real processes.

**How it showed.** Two of five validators logged that `--despite-lost-votes` was ignored, yet a naming block followed, and every client stopped.

**Cause.** The word was revoked, but the file `restart` stayed.

**Fix.** The file is renamed when the word lapses unused. The record is then in doubt, and a plain vouching before its next vote revives the call.

**Tests.** `a_word_that_a_reboot_has_cancelled_calls_for_a_restart_only_if_a_vouching_comes_before_the_next_vote`.

**Cost.** If the other 2f + 1 disks are old copies that nobody has declared, they now go on under the old name, as they would have without the word.

**What failed.** At first a plain vouching refused such a folder, and named `disk restored`. An independent review followed that advice after a restore from a backup, and the chain forked under its old name.
