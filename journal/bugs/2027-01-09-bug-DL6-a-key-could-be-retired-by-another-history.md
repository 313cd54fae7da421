---
state: fixed
---

# DL6: a key could be retired by the proofs of another history

**Found by** an independent test, by reading.

**How it showed.** It was not seen then. A validator that the first history had dropped might delete its key although the second still needs it.

**Cause.** It took the committee from `servers.json`, and only the epoch's number from the chain.

**Fix.** The state that it has computed must leave it out too.

**Test.** `a_validator_keeps_its_key_if_only_the_proofs_of_a_first_history_leave_it_out` stages the case. It also passed once without the fix, so the bug has never been reproduced.

**Cost.** None.
