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
