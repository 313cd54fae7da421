---
state: fixed
---

# Y16: `troth disk rebuild` refused the data of a server that had stopped at a fork

**How it showed.** In the case of [Y15](2027-01-07-bug-Y15-a-fork-above-the-saved-state-went-unnoticed.md), a server that did stop said that its `data` had been left as it was.
But in 8 runs of 9 an independent tester could rebuild from that data only before this start. Afterwards the command said that the state `does not belong with the block log`, so the last copy of those writes was out of reach.

**Cause.** Before it notices the fork, the server follows its peers' finalization, and stores blocks of the second history after its own last one. The rebuild executed the log, and failed at the first block with another parent.
The tester also read a second cause. A server that replays saves its state with the newest certificate that it has heard of, which may be of the second history. The rebuild took that for proof of a wrong state.

**The fix.** A block that does not follow from the last one counts as the end of the log. A genuine certificate above the saved state is ignored if its date is not that of the log's block at its height.
The command then says `NO CERTIFICATE proves its rows`. The message at a fork now says that the writes have been kept, and no longer that the folder is unchanged.

**Why it is safe.** The result still ends at a block that is in the state's history, and whose finalization has been verified. A header takes its date from its block, so a wrong state cannot explain another date, and is still refused.
Whoever could plant such a certificate could as well remove the true one, with the same warning.

**Tests.** `troth: forks::a_server_whose_last_writes_are_only_in_its_log_stops_and_they_can_be_rebuilt` and `a_certificate_of_another_history_does_not_stop_a_rebuild_but_one_of_another_state_does`. The second fails without this fix, and the first needs both fixes.
In two reruns of the tester's case, the rebuild gave the same header after the stop as before it.

**Cost.** A state and a log of different histories now give the last block that both share, where they could give an error. The command prints that height.

**Review.** In an independent reviewer's four runs of the tester's case, the rebuild gave the same height and header after the stop as before it, with its rows proven. So none of them met a saved certificate of the other history, which only the test covers.
