---
state: fixed
---

# X8: a full table of connections never recovered from a surge

**How it showed.** In an independent stress test, a lone validator with a table of 30 MB carried 1,500 queries and 4,000 writes a second. The writes doubled for 8 s, and 32 to 47 s later it served a ninth of the load, with its cores idle.

**Causes.** There were two loops.
- The table evicted the request that had waited longest for the server, which was the write nearest to its receipt. Its client came back and evicted another. Only evictions of idle connections slowed admission.
- In the client, every call without a connection made an attempt, and each attempt that ended had the pool go through all waiting calls under its lock. Half of the load's sampled threads waited for a lock, and thousands of replies lay unread. That, and not the server, is why the cores idled.

**The fix.** A write that waits for its receipt is never evicted. Once such writes hold half of a nearly full table, a further one is taken, and answered with 429 on a connection that stays open. Every eviction of an admitted connection slows admission, except while an eighth of the table is free.
A client lets 512 calls seek a connection to one server at once. A pool with 64 connections that is refused another makes do with those for a second.

**What was tried,** with the share of the load that was served in those seconds. Each is one run, of development builds on a crowded machine. Over 100% means that the backlog was draining.

| Server | Client | Served |
|---|---|--:|
| unchanged (release build) | unchanged (release build) | 10% |
| every eviction counts, and writes keep up to three quarters of the table | unchanged (release build) | 8% |
| unchanged (release build) | 512 seekers | 60% |
| as in the second row | 512 seekers | 74%, with most queries shut out |
| further writes get 429 beyond half | 512 seekers | 84%, with most queries shut out |
| as in the second row | and the pause | 89% |
| the same, but idle connections go first | and the pause | 77% |
| further writes get 429 beyond three quarters | and the pause | 103% |
| further writes get 429 beyond half | and the pause | 115% |

So the first guess, which was the second row, changed nothing by itself. The fix is the last row, with no 429 while the table has room.
It served 100% in one run, in which no write and 18 queries failed. In two more runs and the control, the machine was too crowded to carry the load even before the surge.

**Tests.** `admission::pool` has a crowd of retries in simulated time, of which none was served before, and the writes' share. `troth-client` has `thousands_of_calls_at_once_make_only_so_many_attempts_to_connect` and `dialling::tests`. No test sends a write that gets this 429.

**Cost.** At a nearly full table, some writes take a second call, and more new visitors are refused, where writes were evicted before. A validator's `busy` no longer shows that it has not taken the write.

**What that left.** This load is about all that such a table holds, so waits were normal only about 27 s after the surge. Even without a surge, this load makes about 1.4 calls for each write, where it made 1.1. The JavaScript client has neither limit.

## The client's own queue

On a slower machine that fix did not recover at all: it served 78% and 66% in two runs. Of 14,000 calls for writes a second, 10,000 never left the client. They waited in the order of arrival for one of the 512 turns, gave up after 1.9 s, and joined the line again.
So every write waited, and many that got through had expired. The queue is the native client's, so a proxy or a back end would have met it too.

**The fix.** The newest request now gets the next turn, and a call waits for as long as it may take in all (`native/call_queue.rs`). A table that has had to evict a request which it had begun under 2 s ago now refuses newcomers at once, where it first evicted a twentieth of its connections.
It still admits some every 100 ms, since a flood of short long polls could otherwise keep everyone out.

**The runs.** With the client's change, on that slower machine, no write that was due after the surge failed, against 88,553. Writes' waits were under 2.5 s from 2 s after it, and all waits were normal after about 17 s.
With all of it, on a quiet machine, the tester's script passed three times and its control once, with 99 to 100% served and no eviction.

**Tests.** `call_queue::the_newest_request_gets_the_next_turn` and `pool::newcomers_are_refused_as_soon_as`.

**Cost.** The surge's excess writes wait behind newer ones, and most of them time out.
