---
state: partly fixed
---

# DC1: one validator's plain restore halted a second history

**Found by** an independent test of the guides' recipes.

**How it showed.** After a restart from a backup, one validator was restored from a later backup of the first history. The three intact ones stopped for good.

**Cause.** Both histories have the same keys. The others took that validator's finalization of a higher view for their own, and waited for its blocks.

**Fix.** Before its engine starts, every validator asks its peers for their newest certified headers. It stops at the fork if over f show that their history lacks the block of its state, or the newest executed block in its log.
Liars are too few to stop it by replays. This also covers an absent validator that returns with its own later data. `backup restore` refuses such a backup at once if `executed` shows the conflict.

**Tests.** `a_plain_restore_from_the_first_history_does_not_disturb_the_second` and `a_server_whose_state_is_ahead_of_the_second_history_stops`.

**Cost.** A start takes one more round trip, or 2 s if over f peers are silent.

**What that left.** A start went on if too few peers answered, which is [DM2](2027-01-09-bug-DM2-a-start-of-all-lets-the-first-history-in.md).

**Review.** The first fix compared only the saved state, and only looked for a lower header with a later date. An independent review still halted the chain (DG1), since a second history can pass a copy's height long before its view.
`a_server_whose_log_the_second_history_has_passed_starts_no_engine` tests both.

**[Named histories](../2027-01-10-a-name-for-each-history.md).** Under rules 4 no vote or certificate of the old history verifies once the naming block is final. Before that, a Byzantine validator can still hold the restart up.
