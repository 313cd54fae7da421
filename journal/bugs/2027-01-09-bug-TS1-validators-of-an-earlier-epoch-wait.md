---
state: open
---

# TS1: validators of an earlier epoch wait, although a peer offers the newest state

**Found by** the storms of rollbacks, on seeds 20630, 20666 and 20912.

**How it showed.** Among four, one validator is replaced while another is cut off, and two disks then go back to before the change. Real servers did not reach the newest epoch in five runs of five. `disk recover --liars 0` ended the wait in three of three.

**Cause.** Only the validator that left has the last blocks, and it does not offer them. A state needs f + 1 offers, and only the newcomer makes one.

**Fix.** None was built. `find_highest` could accept one offer that is of the newest epoch, if the server's own state is of an earlier one. Taking blocks of an ended epoch instead would let retired keys supply them.

**Test.** `validators_of_an_earlier_epoch_take_the_only_state_that_is_offered` is expected to fail.
