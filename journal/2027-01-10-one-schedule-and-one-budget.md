---
area: overload
summary: Clients of a network with publishers are always patient, late writes stop at f + 1 servers, and every call comes from one budget; patience only on a hint's evidence collapsed
replaces: 2027-01-10-one-rota-for-all-retries.md
---

# One schedule and one budget

## The problem

The peak collapsed beside three faulty validators, and stayed down when they returned. A client answered lateness, a refusal or an old header by dialling another server, so a failing query cost the links 55 packets where a served one costs 6.
Caches, hints, cross-checks, checks of health and the last known state each had a timer of their own, so nothing bounded a request as a whole.

## What was measured

Each figure is one run of the model on one machine, with browsers that dial as Chromium does. Compilers shared its cores, so only large differences count. "After" is the share of the offered queries that were answered from 10 to 20 s after the fault.
The parts were not switched off one at a time, so the gains of the doubling pauses, of staying, of the pool's limits and of the rarer hints are not known separately.

| Scenario | Servers | Client | Answers a second in the fault | After | Failed queries |
|---|---|---|--:|--:|--:|
| Three faults | 0.3.0's | Patient only on a hint's evidence of load | 275 | 0% | 27,921 |
| Three faults | 0.3.0's | Always patient | 982 | 1% | 20,118 |
| Three faults | The prototype's gate | The prototype's | 1,746 | 112% | 0 |
| Three faults | The prototype's gate | Always patient | 1,778 | 107% | 0 |
| A needed laggard | 0.3.0's | Always patient | 910 | 0% | 13,628 |
| A needed laggard | The prototype's gate | Always patient | 1,236 | 85% | 6 |
| A needed laggard | The gate | The same, with the pool's window and late headers in the hint | 1,040 | 2% | 10,776 |
| A needed laggard | The gate | The same, and late writes stop at f + 1 servers | 1,368; 1,377; 1,064 | 107; 103; 8% | 0; 0; 9,106 |
| Three faults | The gate | The same | 1,699 | 115% | 5 |
| A needed laggard | A later gate | The same, and a placed write stays for 15 s and not 7 | 1,219; 1,090; 1,147 | 33; 1; 19% | 5,764; 10,922; 8,189 |
| Three faults | The later gate | The same | 1,767 | 113% | 2 |

**Neither half is enough alone.** No client that we tried survived with the old servers.

**The client alone does not cure the laggard.** In each of the last four failures, headers grew older than 10 s while the links had room. Queries then piled up, and their late calls filled the links. A query cannot stay for longer on f + 1 stamps, since f liars and one honest laggard could hold it.
The longer stay of a placed write has no measured gain. With the earlier gate it gave 91 and 117%, and the shorter stay with the later gate gave 107 and 14%.

## Patience

We first kept the old haste, and slowed down only while a hint reported slowness or named f servers. That passed every test of waits among silent servers. But the links went from 39% busy to 179% within five seconds of the faults. A browser keeps the calm hint that came with its page, and a hint takes two seconds to change. That design is the commit "Give each request one budget, and slow down on a hint's evidence of load".

So a client is patient whenever its network has publishers. Their hints keep most visitors away from silent servers, which is what the haste was for. The rest is [the cost](bugs/2027-01-10-bug-SC1-silent-servers-that-no-hint-names.md). A network without publishers keeps the haste and its cliff, since nothing else gets its clients past a silent server, and it cannot carry a crowd anyway.
The search that a calm hint allowed is gone, and so are a write's early copies. Patient clients make no check of health before a write, which halved the calls of healthy writes.

## Late writes

With patience alone, each late write still made 12 calls, each on a new connection, and the writers sent 2,600 calls a second. A server holds a write's call for 8 s, so no evidence came back before the write had to go to every server.
A copy now asks not to be held while the newest header is 2 s old. After f + 1 such replies the write only polls those servers. In a run that passed, writers then sent at most 1,480 calls a second, and handshakes stayed under 530 where they had passed 820.

The flag is new so that older clients are still held. They would take a prompt reply as a reason to call the next server at once.
**The cost:** while the chain is proven late, more than f faulty addresses can keep a write from an honest one until it expires. That takes lying mirrors in the client's list, or more faulty validators than the network tolerates. A receipt can also come up to 5 s later than it would.

## The rota

Without the rota, two tests of the crowd's model failed: waits were normal 34 s after an overload, where the limit is 20, and 307 later queries failed. A hint of the overload did not help there (34 s, and 688 failures).
What mattered was only that late calls go to the same servers at the same time. So they now follow an order that all clients share, and wait for no slot. That takes five lines, and gave 16 s. Its effect on full links was not measured alone.

## The budget

No call reaches the platform without a request's budget, which has its deadline and an allowance for each kind of call. One allowance for all was rejected, since a cross-check's repeats could then starve the request that they serve.
A long answer is still many requests, and [earns time by its pages](bugs/2027-01-06-bug-C13-a-long-answer-outlasts-its-timeout.md).

The code for retries did not become smaller. The schedule lost about 150 lines with the rota, the marks and the search, but the budget, the pool's window and the late writes added more.

## The tests that changed

| The old test | What became of it |
|---|---|
| `a_new_client_whose_first_three_servers_fail_in_any_way_…_within_a_second` and `a_connected_client_whose_first_three_servers_ignore_it_…_within_a_second` | They are expected to fail (SC1), with the same cases and limits. Each has a twin with 5.1 s. |
| `a_held_write_is_copied_early_only_in_a_calm_network` | `no_hint_has_a_held_write_copied_early`. Its times are expected to fail in `a_held_write_reaches_a_fourth_server_within_three_seconds` (SC1). |
| `a_hint_brings_forward_only_the_fourth_call` | `no_hint_brings_a_call_forward_or_adds_one` |
| `an_old_hint_costs_an_overload_one_search` | `an_old_hint_costs_an_overload_three_hedges`, with as many calls in all |
| `every_server_is_asked_once_before_any_is_asked_twice` | Its old headers now have stamps that show a timely chain. The other case is `a_query_stays_for_a_while_with_a_server`. |
| `the_retries_of_a_crowd_go_to_one_server_at_a_time` | `a_query_on_a_full_link_calls_three_servers_in_half_of_its_time`, which allows 14 calls where that allowed 21 |
| `the_late_retries_of_a_refused_crowd_leave_most_servers_alone` | `a_refused_query_reaches_all_servers_and_never_makes_more_than_two`. The outcome is held by the unchanged `an_overload_of_browsers_ends_within_20_seconds`. |
| `a_query_that_nobody_answers_asks_every_server` | It counts early calls, where it counted those off the rota. |
| `on_the_rota_too_every_server_is_asked_once` (PR4) | It passes, as `on_a_full_link_too_every_server_is_asked_once`. |
| `only_a_querys_hedges_…_have_a_low_priority`, `only_a_call_of_low_priority_connects_with_small_segments` and `an_overload_ends_within_20_seconds_of_its_cause_if_retries_come_last` | They were deleted with the marks. The last is now the same as the test of browsers. |
| `an_installed_client_whose_reply_is_late_fetches_the_hint_and_calls_a_fourth_server_early` | `an_installed_client_whose_reply_is_late_fetches_the_file_and_leaves_the_server` |
| The SDK's `a phone does not hedge while its file says that all servers are slow` | Its replies take 1.5 s and not 0.5 s, which no longer brings a hedge, and its hint reports an overload. |
| `no_damage_to_a_stored_catalogue_goes_unnoticed` | It cuts a home of version 4 down to versions 3 and 2. |
