---
state: open
---

# TA5: a fetched state was fetched again if an epoch had ended meanwhile

**Found by** an independent test of the promises.

**How it showed.** A validator with an empty disk installed five snapshots while four epochs ended.

**Cause.** Its new state was of an earlier epoch, so it followed the chain before it had made the folder for its log. Back in its role as a validator, it took that for a lost log.

**A fix that was undone.** 6a3a3aa5 made the log's folder once the fetch had succeeded, and one sync then sufficed. An independent test of it (TG3) found that a validator which was vouched for without its record then entered the new epoch with no snapshot anchor, and voted where it had abstained before.
No double vote was shown. A needless sync is the lesser harm, so the fix and its test were taken out. The bug is open, and has no expected failure.
