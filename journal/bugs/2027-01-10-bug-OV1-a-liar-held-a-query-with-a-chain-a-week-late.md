---
state: fixed
---
# OV1: A liar held a query by showing the chain a week late

**Found by** the whole suite, in `clocks.rs`, after [patient clients](../2027-01-10-one-schedule-and-one-budget.md) were merged. No release had it.

**How it showed.** A query stayed for half of its time with a liar, so the one honest server was asked last.

**The cause.** A request stays with a server whose stamps show that the chain itself is late, since no other could do better. That had no upper limit, and the liar's stamps showed a week.

**The fix.** It stays only while the lateness is under a minute. Load causes no more, and an honest server would prove a longer stall.

**The tests.** `clocks.rs` failed without it. `a_query_stays_for_a_while_with_a_server_that_shows_the_chain_to_be_late_and_then_asks_all` used a header of 1970, and now uses one that is 15 s old.

**The cost.** If the chain is over a minute late and no stall can be proven, each query dials every server.
