---
state: partly fixed
---

# G27: an overload outlasts a shortage of processor time

**Found by** an independent test of overload, after one benchmark had collapsed.

**How it showed.** Twelve validators lost half of their processor time for 20 s. The median wait was still over 8 s when it had been back for 30 to 45 s.

**Causes.** There were two, and neither was the load's own queue.
- *The servers did not refuse.* A serving thread accepted one connection each time that it came round, which on a contended core is about 200 times a second. Its own queue therefore never filled, and its port never paused.
  Instead 20,000 to 30,000 connections stood in the twelve kernels' queues, each for about 10 s, so most that were served had been given up. Those were the sockets that the load ran out of, so "not sent" was a symptom.
- *Old queries crowded out new ones.* A refused query makes nine of its 14 calls after 10 s. Once the servers did refuse, they got about 9,000 attempts a second and had room for a twentieth, so most new queries were refused in turn.

**The fix.** A thread accepts twice as many each time that it leaves some behind. And the native client marks a query's hedges, and its calls after the fifth, in the first packet of their connections. While newcomers wait, the server has the kernel ignore most of those.
Overload has the rules. No schedule and no format changed, and old clients and servers only lack the priority.

**The runs.** These are of the tester's script, with release builds. Each is one run. The quiet machine ran five at once, and its cores differed, so the p99 before the fault says best how near the capacity a run was.

| Machine | Change | Queries a second | p99 before, ms | Afterwards |
|---|---|--:|--:|---|
| Crowded | None | 1,100 | 481 | Under 500 answers a second to the end. 40,750 queries and 4,613 writes failed |
| Crowded | Accepting only | 1,100 | over 1,000 | Still overloaded after 45 s. 17,114 queries and no write failed |
| Crowded | Accepting only | 1,000 | 387 | Still overloaded after 45 s. 10,957 queries and 13 writes failed |
| Quiet | Accepting only | 1,100; 1,300; 1,500 | 122; 98; 109 | The p99 was under 1 s after 5; 5; 10 s |
| Quiet | Hedges marked too | 1,300; 1,500 | 238; 89 | 10; 10 s |
| Quiet | Calls after 1.5 s marked instead | 1,100; 1,300; 1,500; 1,900 | 188; 121; 381; 364 | 15; 0; over 35; over 35 s |
| Quiet | Both marked | 1,100; 1,100; 1,300 | 99; 65; 82 | At once |
| Quiet | Both marked | 1,500; 1,500; 1,900 | 353; 279; 235 | Within 35; within 35; over 35 s. The median was under 200 ms at once |
| Quiet | **The fix** | 1,100, three times | 55; 78; 67 | At once. The control passed too |
| Quiet | **The fix** | 1,500; 1,900 | 65; 114 | 10 s; about 30 s |

So accepting does most where there is a fifth to spare. The marks matter nearer to the capacity, though no pair of runs there differs in them alone. [The four surges](../2027-01-09-four-surges.md) has the runs under a quota.

**What else was weighed.**
- *Calling all servers at once after refusals, and seldom later,* would favour new queries in browsers too. But a query that met a short outage would then have two calls left, and both can draw dead servers. Enough later calls to prevent that bring the crowd back.
- *The rota for refused queries* would leave servers idle while old queries time out, and needs clocks that agree to a fraction of a second.
- *A mark in the TLS hello* is read only after `accept`, which [costs too much](../2027-01-08-pause-the-port.md). *The IP header's code for low effort* is cleared by many networks, whereas a small segment size passes.

**The load's share.** A lean load had one thread for 800 requests a second. In one run at 600 that thread was saturated, read replies up to 4 s late, and kept up the collapse. Visitors now get one for each 100, up to the number of cores.

**Tests.** `connections::a_crowd_does_not_stay_in_the_kernels_queue`, `listener::while_newcomers_wait_late_retries_are_ignored`, `asking::only_a_querys_hedges_and_its_late_retries`, `native::only_a_call_of_low_priority`, and in the model of a crowd `an_overload_ends_within_20_seconds`.

**Cost.** Some queries that were refused during an overload now time out, where they were answered late at the expense of newer ones: about 125 against none in the runs at 1,300. A marked connection keeps its smaller segments, so a long reply takes a fifth more packets.

**What is left.** The JavaScript client cannot mark its calls, and a reverse proxy hides the mark. `an_overload_of_browsers_ends_within_20_seconds` is the expected failure. Very near the capacity, native clients' waits also stay long for 30 s or more.
