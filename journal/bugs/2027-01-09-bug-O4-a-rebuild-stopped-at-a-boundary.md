---
state: fixed
---

# O4: `disk rebuild` stopped at the end of an epoch

**Found by** an independent test that followed the guide for restoring.

**How it showed.** An old state and a log with every later block gave one of six confirmed rows, with exit code 0, if an epoch had ended between the two.

**Cause.** The command copied and read only the log of the state's own epoch.

**Fix.** It uses the same replay as a follower. The first block of the next epoch carries the certificate that ends the last, so the log proves each crossing by itself.
Reading a log no longer takes a key of that epoch's committee. If later blocks remain that the state cannot reach, the command says so.
A state that is an epoch newer than its log now goes back to the start of its epoch, where it was refused before.

**Test.** `a_rebuild_executes_the_log_through_the_ends_of_epochs`.

**Cost.** The command needs room for a copy of the later epochs' logs too.

**Review.** An independent review approved the fix.
