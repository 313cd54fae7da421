---
area: clients
summary: Two of the client's eleven expected failures pass again, and why the others do not
---

# The old limits of the client's models

Eleven tests of the client were expected failures. We tried to meet their old limits by changing only the client. **Two now pass.** No model and no limit was changed.

## What passes

- **`three_bad_servers_cost_one_more_try`.** A doubted server was hedged after 60 ms, and a new connection with its time reading takes 240. The race now starts at once, and the p99 among three slow servers is 240 ms where it was 318.
  A test on real servers then showed that a silent server which lost such a race was no longer named. That was fixed.
- **`a_query_among_silent_servers_makes_fourteen_calls`.** A hedge earns a second call only if it was lost early, as when the client's own link is down.

## What could pass, at too high a price

**`three_slow_servers_cost_as_few_calls`** passed once the race left out the doubted server (177dcb06 and f0101dfe). But then the query after every late answer waits for a handshake.
With three dead in the reference run, over 1% of first answers are late and the p99 on open connections is near its target. So we took that back, without measuring it there.

**The four tests of recovery** depend on when a refused query makes its fifth and later calls (dad07faf). The figures are seconds until waits are normal, at 0.6 of the capacity.

| Those calls come | After an overload; limit 10 | After an outage, in a long run; limit 20 |
|---|--:|--:|
| At 5 s, and from 10 s to the timeout, as today | 24, the end of the run | 34 |
| At 5 s or 0.3 s, from 10 s on at once, and last at 14 s | | 29 |
| From 0.3 s on, and last at 14 s | 15 | 15 |
| From 0.3 s on, and last at 8 s | 9 | 10 |

So an overload outlasts its cause by about the age of a query's last call. `a_query_outlasts_refusals_from_every_server` demands a call at 14 s, which rules out limits of 10 to 14 s.
Early calls (c53653f8) break `however_an_overload_shows_a_query_makes_few_calls_early`. An independent review allowed them after the kernel's refusals but not after resets, and the model then took 24 s.
On real servers, run side by side, they [changed nothing](2027-01-08-stay-within-the-quota.md#twelve-servers). So they were taken back, and that test is as it was.

## What no schedule can pass

| Test | Why |
|---|---|
| `replies_that_take_a_second`, `hedges_are_earned_by_answers` | They forbid a new client to hedge. It must, to leave silent servers within 600 ms |
| `a_query_that_no_server_answers_takes_no_more_packets` | It allows seven calls, and a query must try twelve servers |
| `three_bad_servers_leave_the_waits_within_their_targets` | It allows 360 ms when a client's server falls silent. The hedge would have to leave within 120 ms, and an honest reply takes 140 |
