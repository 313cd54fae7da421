---
state: partly fixed
---

# G74 to G77, G79, G81, G82, PR1 and PR4: tests and promises about overload had been loosened

**Found by** an independent comparison of the tests and documents with the first release's.

**Cause.** Most came with [quick failover](../2027-01-08-quick-failover.md), which asks three servers within 600 ms, and with refusing newcomers.

| Id | The old limit | Now |
|---|---|---|
| G74 | Under 1.5 calls if replies take 1 s | Expected to fail, in `replies_that_take_a_second`. After 300 ms such a reply looks like a silent server, so this and the 600 ms cannot both hold |
| G75 | 14 calls among silent servers | It holds for a short query among servers that connect. If attempts are ignored it is expected to fail, in `a_query_whose_attempts_to_connect`. The hedges must be repeated in case the client's own link was down |
| G76 | Hedges are earned by answers | Expected to fail, in `hedges_are_earned_by_answers`, for G74's reason |
| G77 | 1.2 calls for a query among three bad servers | It holds unless they are slow. That is expected to fail, in `three_slow_servers_cost` |
| G79 | `scripts/overload stall`: no write before the pause fails | The script counts those of the last second, and reports them as an expected failure. A write that is under way cannot outlast a stall as long as its timeout |
| G81 | A full link drops most real connections | Restored. `on_a_full_link_most_attempts_are_ignored` again lets fewer than four of six pass |
| G82 | In `scripts/overload` the servers have an eighth of the load's share of the CPU | Restored |
| PR1 | An overloaded server refuses no query and no newcomer | Expected to fail, in `a_saturated_thread_refuses_no_query`. Refusing newcomers is the fix of X8, and stays |
| PR4 | A client asks every server once before it asks any twice | It holds in `every_server_is_asked_once_before_any_is_asked_twice` and `on_a_full_link_too_every_server`, since [the rota's slots are gone](../2027-01-10-one-schedule-and-one-budget.md). A request first stays with a server that proves the chain to be late. |

The system was not changed for any of these.
