---
state: fixed
---

# CH10: a word that a reboot had cancelled still restarted the network

**Found by** an independent test of the chain on real processes.

**How it showed.** Two of five validators logged that `--despite-lost-votes` was ignored, yet a naming block followed, and every client stopped.

**Cause.** The word was revoked, but the file `restart` stayed.

**Fix.** The file is renamed when the word lapses unused. The record is then in doubt, and a plain vouching refuses the folder until its next vote.

**Tests.** `a_word_that_a_reboot_has_cancelled_calls_for_no_restart_and_bars_a_plain_vouching_until_the_next_vote`.

**Cost.** If the other 2f + 1 disks are old copies that nobody has declared, they now go on under the old name, as they would have without the word.
