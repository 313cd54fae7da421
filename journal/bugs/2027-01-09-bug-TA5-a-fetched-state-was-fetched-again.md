# TA5: a fetched state was fetched again if an epoch had ended meanwhile

**Found by** an independent test of the promises.

**How it showed.** A validator with an empty disk installed five snapshots while four epochs ended.

**Cause.** Its new state was of an earlier epoch, so it followed the chain before it had made the folder for its log. Back in its role as a validator, it took that for a lost log.

**Fix.** It makes that folder before it follows, as a candidate does. Its vote record decides when it may vote, as before.

**Test.** `troth: rejoining::from_an_empty_disk_with_one_snapshot_although_an_epoch_ends_meanwhile`.

**Cost.** None.
