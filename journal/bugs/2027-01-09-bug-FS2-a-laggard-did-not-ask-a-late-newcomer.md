---
state: fixed
---

# FS2: a laggard that pulled blocks never asked a newcomer that started later

**Found by** [the storms of absences](../2027-01-09-the-simulator-runs-whole-processes.md), in their slowest seeds.

**How it showed.** A bare quorum was a founder, a newcomer and a validator that had missed three epochs. The newcomer started last, and a write committed 72 s later.

**Cause.** The laggard kept the upstreams with which it had begun, unless over f were missing from them. That rule suits a mirror. Here the one missing address was half of those that ran.
So most upstreams never said that the block was gone, and it waited out the whole of `catch_up_timeout_ms` before it fetched a state. [N8](2027-01-09-bug-N8-a-laggard-never-found-the-newcomer.md) was the same mistake in a state sync.

**Fix.** A validator that pulls blocks begins again when it learns a validator's URL, by the rule and within the bound that a state sync has.

**Test.** `simulation: finding_peers::a_laggard_that_is_pulling_blocks_also_asks_a_newcomer_that_starts_later`. The chain resumes 38 s after the last start, and 57 s without the fix.

**Cost.** None. It saves what it has executed before it begins again.
