---
state: fixed
---

# TC1: the handshake missed a fork across epochs

**Found by** an independent test of the operator's tools.

**How it showed.** Both histories had ended epoch 0, the second at a greater height. A validator with data of the first started before its peers, was accepted by them, and stayed at `catching up`. Nothing said that its data was the last copy of confirmed writes.

**Cause.** To excuse void blocks, the handshake compared two blocks of one height only if they were of the same epoch.

**Fix.** A void block is never executed, and a block of a later epoch takes its height. Any other difference now shows a fork. The comparison also includes the judge's newest block, which had the same gap.

**Tests.** `troth: second_histories::a_validator_of_the_first_history_stops_although_the_second_has_ended_its_epoch_later`, and `another_block_at_a_height_shows_a_fork_unless_it_may_be_void`.

**Cost.** None.

**Review.** An independent review found no false fork among sound validators. One whose wrong execution runs on into void blocks during a handshake now stops, where it fetched a state.
