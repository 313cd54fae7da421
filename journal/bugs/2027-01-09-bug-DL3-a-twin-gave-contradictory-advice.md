---
state: fixed
---

# DL3: a silenced twin gave contradictory advice

**Found by** an independent test, as a lead.

**How it showed.** It logged "do not vouch for it", and then advised a vouching every 15 s, as did its status.

**Cause.** The fence reported an ordinary suspected restore.

**Fix.** The status has a field `replaced`, and the log, the status and `troth status` then give only the first advice.

**Test.** `a_running_server_notices_a_copy_that_votes_in_its_place`.

**Cost.** None.
