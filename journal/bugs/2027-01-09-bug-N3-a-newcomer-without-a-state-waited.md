---
state: fixed
---

# N3: a newcomer without a state waited for a block that needed its vote

**Found by** an independent test of changes of epoch.

**How it showed.** A newcomer had lost its data, and was down at its admission. After an outage it started before its peers, one of which stayed down. No write committed until it was restarted.

**Cause.** It asked for later epochs once, heard nothing, and fetched a state as a mirror does, which takes a new block.

**Fix.** It goes on asking while it waits, and starts again as a validator once it learns that it is one.

**Test.** `a_newcomer_without_a_state_that_starts_before_its_peers_completes_a_quorum`.

**Cost.** None.

**Review.** An independent review approved the fix.
