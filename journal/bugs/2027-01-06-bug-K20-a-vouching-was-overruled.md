---
state: fixed
---

# K20: a vouching was overruled by the server's own old takeover

**How it showed.** An independent tester of the operator's tools set three folders of four up again from their keys, settings and newest `data`, and vouched for them, as `docs/halts.md` says.
Each logged that another copy had run, and the chain stood still until they were vouched for again.

**Cause.** Every server of a network that was founded by `troth cluster join` has announced a takeover, which its peers keep. A vouching announces one at the view of the last recorded vote, and so covers all before.
Without the old `voted` that view was 0. The tests found their networks in place, and had no takeover.

**The fix.** The start that uses up a vouching raises its takeover to the view of the last vote in the journal, and saves that before it tells any peer. A higher takeover still puts the record in doubt.

**Why it is safe.** The folder then announces what it would have announced with its own record, which is never ahead of a whole journal. Only a start with an operator's word does this, and a server for which that word is false
already counts as one that lies. A copy that later takes over from this folder announces a higher view, as before.

**Wrong guess.** The report proposed comparing every takeover with the journal's last vote. But a copy that is vouched for can announce a lower view than that, and the folder that it replaces would then not notice.
Raising the takeover at every start until the first vote has a like fault: after a crash between the journal and the record, both folders would reach the same view.

**Tests.** `troth: a_vouching_for_data_without_its_record` fails without the fix. `a_folder_that_was_vouched_for_without_a_record_still_notices_its_successor` guards the rule that a folder which was left behind must wait.

**What is not covered.** A server that had not voted since its last takeover is still overruled, and so is one that is stopped in the moment between using the word up and reading its journal. A second vouching holds, as `docs/restoring.md` now says.

**Review.** An independent tester ran the first case again, which passes, and saw no second vote. But the rule let two folders share a takeover where they did not before. One was vouched for during a halt, and voted in no later round.
Its `data` was then copied without `voted` to another machine and vouched for. Both announced the view of that last vote, so the first was not told of the copy when it was started again. It still sat out the rounds in which peers showed it the copy's votes.
A later change has a vouched server hear its peers first, and then announce a higher takeover than it knows of. With that the first folder was told, in two runs of two.

**Why the rest stays.** A vouching could cover whatever takeover the peers show at its first start. But a folder without `voted` sees the same takeover whether it made that itself or a copy did, which may still run. Overruling a true word costs a second command, and believing a false one can fork the chain.
`a_vouching_covers_the_validators_own_last_takeover` is expected to fail.
