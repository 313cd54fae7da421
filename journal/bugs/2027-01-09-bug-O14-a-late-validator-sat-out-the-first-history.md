---
state: fixed
---

# O14: a validator that joined a restored network late abstained for as long as the backup was old

**Found by** an independent test that followed the guide for backups.

**How it showed.** A validator joined a second history without `data`, in a folder that still had `voted`. After a backup that was 60 s old it voted after 75 s, and after a change of epoch not at all.

**Cause.** Its genuine record named a view of the first history, and it abstained until the second had passed that.

**Fix.** A state sync that finds another history than the file `executed` or the log shows puts the record in doubt. The validator then asks 2f + 1 voting peers, as any restored one does.
Another option was to doubt every record that is far ahead of the peers. But that is also what an intact validator sees when too many others were rolled back, and its record must hold then.

**Test.** `a_server_that_joins_without_data_does_not_sit_out_the_views_of_the_first_history`.

**With only `voted`.** Such a folder has no block to compare. But its last vote needed a certificate for the view before, so within one history no block that is made later can be of a lower view.
A validator that sees such a block, dated at least 2 s after its start, now doubts its record. That is not the rejected option: peers that were merely rolled back make no new block. It replaces the trigger that watched the file `executed` while the validator ran.
The test is `a_validator_that_keeps_only_its_vote_record_notices_a_second_history`.

**Review.** An independent review approved the fix.
