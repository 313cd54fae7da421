---
state: fixed
---

# TS1: validators of an earlier epoch wait, although a peer offers the newest state

**Found by** the storms of rollbacks, on seeds 20630, 20666 and 20912.

**How it showed.** Among four, one validator is replaced while another is cut off, and two disks then go back to before the change. Real servers did not reach the newest epoch in five runs of five. `disk recover --liars 0` ended the wait in three of three.

**Cause.** Only the validator that left has the last blocks, and it does not offer them. A state needs f + 1 offers, and only the newcomer makes one.

**Fix.** None was built. `find_highest` could accept one offer that is of the newest epoch, if the server's own state is of an earlier one. Taking blocks of an ended epoch instead would let retired keys supply them.

**Test.** `validators_of_an_earlier_epoch_take_the_only_state_that_is_offered` is expected to fail.

## The fix

`find_highest` takes the highest offer, however few there are, if it is of the newest epoch or begins that, and the server's own state is from before or is missing. The f + 1 offers only kept liars from choosing an old state, which is a matter of time and not of safety: a validator votes by its record.
A liar that is alone can now choose any state of the newest epoch, once. The next state sync starts from that epoch, and needs f + 1 offers again.

**Test.** A seed of a storm stops showing a bug at any change of timing, so `validators_that_are_two_epochs_back_take_the_only_state_that_is_offered` tells the story by hand. The seed's test is an ordinary one now.

## The waits added up to over a minute

A change of timing made seed 20630 fail again. Nothing was stuck: the next epoch began at the moment when the storm's minute ran out. From their start, the three laggards spent 5 s on looking for addresses, 30 s on waiting for blocks, 5 s on addresses again, 20 s on waiting for a new block that needed their own votes, and 7 s on rejoining. The story above allowed 120 s, and so hid that.

A validator that has just given up on the blocks of an ended epoch now waits 3 s for a new block. Which offers it accepts, and every check of them, are as before. A liar that is alone in answering for 3 s, and no longer for 20 s, can choose the state of the newest epoch that it takes, which costs only time.

Two other conditions were tried. Both required a saved state above height 0, and so left out a laggard that had saved nothing yet, for which the restart rule made the others wait. The first also required that fewer than a quorum offer a state, and we wrongly blamed that. But a quorum can offer states and still wait for the last laggard, so the count is no sign that the chain runs.
The 30 s stay, since a leaver or a mirror may yet supply the blocks.

**Test.** `validators_that_have_missed_an_epoch_do_not_wait_long_for_a_new_block` allows the same story 50 s. It took 63.6 s before.
