---
state: fixed
---

# ED2: one verified answer mixed the rows of two histories

**Found by** an independent test of what a client trusts.

**How it showed.** A slow dump across a restart added up to 600,050, where every state of both histories had 600,000.

**Cause.** Later pages were asked for by height alone.

**Fix.** A query keeps the history of its first reply, and checks it before each request and for each reply, saved ones too. A dump, a replica and a subscription give theirs with each pinned height.

**Test.** `what_began_in_a_lost_history_does_not_go_on_in_the_new_one`, in `crates/troth/tests/troth/outdated_plans.rs`.

**Cost.** None.
