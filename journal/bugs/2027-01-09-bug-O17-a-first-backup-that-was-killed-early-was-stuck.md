---
state: fixed
---

# O17: a first backup that was killed early counted as damaged for good

**How it showed.** An independent test of the operator's tools killed a first `take` at its first sync.

**Cause.** The store existed, but held no state yet.

**The fix.** The store is made in `state.draft`, and is renamed once it can be resumed.

**Tests.** `troth: online_backups::a_first_backup_that_was_killed_before_its_store_held_a_state_begins_again` starts from what such a kill now leaves.

**Cost.** One rename and one sync.

**Wrong guesses.** Beginning again in any store that holds no state looked simpler. But a whole backup with two damaged superblocks looks the same, and would be overwritten.
