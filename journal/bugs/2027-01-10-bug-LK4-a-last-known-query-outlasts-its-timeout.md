---
state: fixed
---
# LK4: A last known query outlasts its timeout

The scenario `totals`, with seed 326677, found it. In a halt, a client that reached only three liars took 38.4 s to report a timeout of 30 s. No answer was wrong.

**The cause.** `or_last_known` began its search at the first sign of a halt, and gave it a whole timeout. The first page of the query then got another. So a server that showed the sign late, and then fell silent, stretched the call.

**The fix.** The search has what is left of the current query's timeout, and the state's first query has what the search leaves. The TypeScript SDK passes on how long it has waited. A client stops waiting for a current answer when a quarter of its time is left.

**The tests.** `the_search_and_its_first_query_end_within_the_timeout`, `every_request_keeps_to_its_deadline`, and the scenario `late-sign`, which is no longer expected to fail.

**The cost.** If the sign of a halt comes only just before the timeout, the call now times out, where it could have gone on to a last known answer.
