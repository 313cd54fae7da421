---
state: fixed
---

# CB7: a version that no state held ended a subscription

**Found by** an independent test of the clients and the proxy.

**How it showed.** One block took a balance to zero and back. A subscriber to `1000 / balance` failed there, however often it resumed.

**Cause.** Such versions were dropped only after the query's expressions had been evaluated on them.

**The fix.** The plan's filter drops them first.

**Tests.** `spoilers: backlogs::no_expression_fails_on_a_version_that_no_state_held`.

**Cost.** None.
