---
state: fixed
---

# FC8: validators with different backups never started

**Found by** an independent test of the operator's tools.

**How it showed.** Each operator restored their own backup, against the guide. The validators with the older ones waited for ever, and nothing said why.

**Cause.** A restored state had no certificate, so the newest could not be offered.

**Fix.** A restore with `--lose-later-writes` keeps the certificate if that is of the state's own header, and `backup take` asks up to five times for such a one. A later certificate must still be dropped, so the log now names this cause too.

**Test.** `validators_that_were_given_different_backups_go_on_from_the_newest`.

**Cost.** A backup under load may make a few more queries.
