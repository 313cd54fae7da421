---
state: fixed
---

# DC2: a validator without data that started with a restored quorum did not vote

**Found by** an independent test of the guides' recipes.

**How it showed.** It abstained for as long as the backup was old, and for good if an epoch had ended since.

**Cause.** It fetched the backup's own state, which both histories have, and then forgot the later block in `executed`. So [the fix of O14](2027-01-09-bug-O14-a-late-validator-sat-out-the-first-history.md) never saw a conflict.

**Fix.** It keeps that block. If it then executes one of another history while it abstains, and has no operator's word, it puts its vote record in doubt, as in O14.
Its log holds the decision to abstain, so it sets that aside, and fetches a state again.

**Tests.** `nor_does_one_that_fetches_its_state_before_the_second_history_begins`.

**Wrong guess.** To doubt the record whenever the fetched state is older would need no second state sync. But a validator sees the same when too many peers were rolled back, and its record must hold then.

**Review.** An independent review approved the fix.
