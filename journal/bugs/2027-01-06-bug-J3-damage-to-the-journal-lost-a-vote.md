---
state: fixed
---

# J3: damage to the journal of votes lost a vote in silence

**How it showed.** The engine takes damage at the end of a round's file for a torn write, and drops it without an error. In the simulation, a server whose last vote was damaged voted twice in that round.

**Cause.** Nothing outside the journal said how far the server had voted.

**Fix.** Each vote is now recorded apart from the journal before it leaves. A journal that is behind that record is taken for a restore, and the server sits those rounds out.
[The entry for K3](2027-01-05-bug-K3-restored-servers-voted-twice.md) has the argument, and the cost of one more sync for each vote.

**Test.** `simulation: restores::a_vote_that_nobody_heard_is_not_contradicted`.

**A wrong guess.** The first test damaged the whole journal, which the older rules already noticed. An independent review added the case that damages only the last vote, and saw it fail without the fix.
