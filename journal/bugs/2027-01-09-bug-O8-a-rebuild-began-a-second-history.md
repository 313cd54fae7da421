---
state: fixed
---

# O8: rebuilt validators began a second history without an operator's word

**Found by** an independent test of the operator's tools.

**How it showed.** Folders with only keys and settings were rebuilt at the last block of an epoch, and nobody vouched for them. The chain went on with one of six confirmed rows, and committed another row under a lost key.

**Cause.** A validator without a vote record takes itself for new if every peer answers and no view has ended. Views start again in each epoch, so the start of any epoch looked like the start of the network.
`disk rebuild` also declared no restore, and `backup restore` declared one only after its data was in place.

**Fix.** A validator that was in the committee before is never new, so a missing record puts it in doubt. That also covers data that was copied by hand.
Both commands now declare the restore before they move the data into place. The genesis state is left out, since it already puts a missing record in doubt, and the recipe that hands it round relies on genuine records.

**Tests.** `servers_that_are_rebuilt_at_the_end_of_an_epoch_begin_no_second_history` and `servers_without_records_do_not_take_a_new_epoch_for_a_new_network`.

**Cost.** A rebuild takes back an earlier vouching or bound, so those must come after it, as the guide has them.

**Review.** An independent review approved the fix.
