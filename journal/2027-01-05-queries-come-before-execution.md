---
area: consensus
summary: Large blocks run at a low priority while execution keeps up; another allocator gained nothing
---

# Queries come before execution, while execution keeps up

## The problem

With TLS and real visitors, 12 servers at only 60% of the peak had a query p99 of 200 to 260 ms on an open connection, against a target of 150.
The slowest machines set it. They used about 3 of their 4 cores on average, but each block kept all four busy for tens of milliseconds.

All figures are *measured* on 12 virtual machines in three sites, with 45M rows, random ids and memory capped. Each server had 4 cores, and the
network's tunnel 2 more. Five of the twelve lost half a core or more to their hosts.

## Where the CPU goes

This is a profile of a healthy server at about 35,000 queries and 5,000 rows a second in all. It is flat: no function of ours takes 2% of the machine.

| Part | Hundredths of a core |
|---|--:|
| Serving: HTTP, TLS, sockets and proofs that need no disk | 85 to 120 |
| Proofs that wait for the disk | 15 to 25 |
| Hashing and merging blocks | 35 to 60 |
| Running statements, saving, and checking signatures | 30 to 55 |
| Consensus and the other traffic between validators | 15 to 25 |

## The options

| Option | Result |
|---|---|
| Execution as a batch job, at the same priority | Nothing beyond the noise |
| **Execution at a niceness of 10** | **The p99 fell by a third, and hedged requests by half.** Writes wait longer on a machine that is nearly full |
| jemalloc in place of mimalloc | Rejected, see below |
| Reading the page cache in place, with `RWF_NOWAIT` | Kept, because it deleted three constants and a running average that guessed the same thing. We did not measure it alone |
| No TLS `close_notify` to a client that has already closed | Kept. It saves two of about 29 packets in a visit (counted from a capture), and was not timed |

The priority was switched on all twelve servers every 10 s within one run, at 35,000 queries a second, so that all three modes met the same machines.

| | As before | Batch | Niceness 10 |
|---|---|---|---|
| Query p99 on an open connection, ms | 265, 348, 239, 224 | 360, 291, 248, 212 | **214, 205, 151, 134** |
| The same for a query that must connect | 502, 521, 489, 487 | 539, 507, 496, 481 | **475, 459, 402, 361** |
| Calls for a query | 1.08, 1.09, 1.07, 1.05 | 1.14, 1.08, 1.07, 1.05 | **1.05, 1.04, 1.02, 1.02** |
| Write p99, ms | 863, 1,512, 1,001, 977 | 1,590, 978, 1,084, 1,008 | 1,669, 1,556, 1,415, 1,446 |

## The decision

The query is the main job, so execution gives way. That is safe only since [consensus no longer waits for it](2027-01-05-order-first.md).

A fixed low priority would let a flood of queries starve the chain, and an unprivileged thread cannot take its priority back. So there are two pools of threads.
A block runs in the low one only if no later block is waiting, and the last large block took under 250 ms. Blocks under 64 KiB, and the checks of signatures that a vote needs, never do.
The saver keeps its priority, though the experiment lowered that too.

The first rule looked only for a waiting block. But when every server is slow, ordering slows down with them, and no block ever waits. After three servers were killed at the peak,
the median write then took 2.1 to 4.5 s in the next 10 s, and over 900 writes failed (four runs with 22 load machines). With the second condition it took 1.7 s, and one failed (one run).
Both still [collapsed later](2027-01-05-three-dead-servers-still-collapse-the-peak.md). In the next run the low priority was switched off alone. At the healthy peak the query p99 on an open connection
rose from 351 to 401 ms, and the calls for a query from 1.06 to 1.15. That is one pair of runs, on hosts that were noisy by then.

## The wrong guess: the allocator

One instruction in mimalloc's fast path took 7% of `troth measure`: the load of the next free block, which misses the cache. With jemalloc that benchmark used 16%, 20% and 3% less CPU in
three alternating pairs. But real servers gained nothing. Six servers changed from mimalloc to jemalloc between two runs, and used 4% less CPU. The other six changed the opposite way, and used 5% less.
jemalloc did hold about 13% less memory. Most of the allocations that the benchmark saves are those of its own clients.
