---
state: fixed
---

# N7: a validator that had missed epochs did not vote

**Found by** an independent test of changes of epoch, on real processes.

**How it showed.** One of four validators was down while two epochs ended. Another then failed, and the first was started on its intact disk. It fetched a state,
logged that it might have forgotten votes, and abstained from the very views that needed it. The chain stayed halted. One epoch was enough if the validator had lost its `data`.

**Cause.** `RejoinCheck::has_forgotten` took a snapshot beside a journal without votes for a lost log. That rule is older than epochs. The journal of a new epoch is always empty.

**Fix.** A snapshot is no evidence if the vote record is genuine and names no vote of this epoch. No vote is later than a genuine record, so nothing can be repeated.
A vote of its own that a peer shows still silences the validator, and so does a takeover that it does not know.
The old rule stays for a record that names no vote at all because an operator has vouched for a folder without one. The first version of the fix missed that case, in which the empty record shows nothing.

**Tests.** `an_intact_validator_that_has_missed_two_epochs_completes_a_quorum` and `a_validator_that_lost_its_data_before_the_epoch_began_completes_a_quorum`.

**Cost.** A whole disk that is rolled back undeclared to an earlier epoch, and then fetches a state while the chain stands still, used to abstain by luck. It is now caught only as every other such rollback is, by a peer that shows one of its votes.

**Review.** An independent review approved the fix.
