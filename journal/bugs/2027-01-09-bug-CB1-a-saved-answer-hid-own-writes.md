---
state: fixed
---

# CB1: `--save` kept an answer that showed own writes

**Found by** an independent test of the clients and the proxy.

**How it showed.** A compound query printed 15, and its file verified as 10.

**Cause.** The command asked before the first page, but a compound query learns that plan by plan.

**The fix.** It asks after the last.

**Tests.** `troth: saved_answers::a_compound_answer_that_shows_own_writes_only_in_a_later_plan_is_not_saved`.

**Cost.** None.
