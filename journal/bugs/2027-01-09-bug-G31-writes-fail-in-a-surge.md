---
state: fixed
---

# G31: one laggard makes writes fail in a surge

**Found by** an independent test of overload, after a benchmark had seen it.

**How it showed.** About 17,300 writes failed in a surge, and over 2,200 after it.

**Cause.** Once one validator lags, `BackPressure::restrict` holds the whole chain to `work_per_s`.

**The fix.** Back-pressure now only delays. A leader adds the work of overdue transactions to its part: those that have waited for 7 s, and lanes that are long and late enough to be refused soon.
An import waits for its receipts, so it has few transactions waiting, and is slowed as before.

Voters refuse a leader that is far over its part, so they must know of the surge too. Validators tell each other that their mempools are congested. A voter that hears it from over f stops counting, and a leader stops counting its own work only once it has heard 2f + 1.
Until then it borrows at most one block's work, which voters tolerate anyway.

**Tests,** in the simulator. `a_slow_server_costs_no_round_and_no_write_in_a_surge_that_a_quorum_can_carry` and `a_few_costly_writes_commit_within_their_usual_life_beside_a_server_that_lags` fail without the fix.
`servers_that_claim_to_lag_cost_no_round_and_no_write_in_a_surge` has liars, and `a_leader_exceeds_its_part_for_good_only_once_no_liar_can_have_it_refused_for_that` has the thresholds. The older tests of back-pressure are unchanged.
[The runs on real servers](../2027-01-09-the-runs-of-catching-up.md) are listed apart.

**Costs.**

- A validator that cannot execute a surge now falls behind for as long as that lasts, even if it executes `work_per_s`. A crash then makes writes wait for it, as in [L2](2027-01-05-bug-L2-a-slower-server-is-left-behind.md). Any member can send such a surge. We chose a possible wait after a further fault over certain failures now.
- Earlier releases ignore the new message. With 7 or 8 of 12 upgraded, a surge beside a laggard can therefore cost rounds.
- A write that is given under 7 s to live can still expire beside a laggard.

**Not built.** A budget for bursts would only move the length of surge at which writes fail. If voters went by their own mempools, a liar could gossip a backlog to one honest leader and have it refused.

**Review.** An independent review found that one waiting transaction counted as congestion under any ordinary load, which freed faulty leaders too. It now takes over 32 late ones. The review also named the last two costs.
