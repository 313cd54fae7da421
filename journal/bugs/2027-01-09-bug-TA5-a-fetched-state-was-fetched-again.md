---
state: fixed
---

# TA5: a fetched state was fetched again if an epoch had ended meanwhile

**Found by** an independent test of the promises.

**How it showed.** A validator with an empty disk installed five snapshots while four epochs ended.

**Cause.** Its new state was of an earlier epoch, so it followed the chain before it had made the folder for its log. Back in its role as a validator, it took that for a lost log.

**A fix that was undone.** 6a3a3aa5 made the log's folder once the fetch had succeeded, and one sync then sufficed. An independent test of it (TG3) found that a validator which was vouched for without its record then entered the new epoch with no snapshot anchor, and voted where it had abstained before.
No double vote was shown. A needless sync is the lesser harm, so the fix and its test were taken out. The bug is open, and has no expected failure.

## The fix

The log's folder is made after the fetch again, and the guard now sees the anchor of an earlier epoch too. The state had always kept that anchor, but the engine was told of it only within its epoch.
A validator with a fetched state and no vote in its journal abstains through M + 2, unless a genuine record shows that it has cast none in this epoch. That also covers a snapshot of an epoch's very last header, which the guard had missed.

**Tests.** `from_an_empty_disk_with_one_snapshot`, and `one_that_is_vouched_for_without_its_record_still_abstains`, which fails with the folder alone.

**Cost.** A newcomer that is vouched for before it has ever voted may abstain from its first two views.
