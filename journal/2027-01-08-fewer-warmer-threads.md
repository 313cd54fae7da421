---
area: overload
summary: A crowd is served by as few threads as it needs, since a thread that seldom runs has cold caches
---

# Fewer, warmer threads

## The problem

In the one-machine benchmark a server has six serving threads, and each was a fifth busy. It woke about 500 times a second for one or two requests,
and found neither its code nor its data in the processor's caches.

## The experiment

A test build took the number of threads and the longest pause from the environment. These are single runs of 12 s on a quiet AMD EPYC of 32 cores, with AVX2.

| Serving threads | Pause | All servers' CPU, s | One server's serving threads, cores | Query p99, ms |
|--:|--:|--:|--:|--:|
| 6, while it was profiled | 2 ms | 98.4 | 1.44 | 37 |
| 2 | 2 ms | 75.4 | 0.94 | 36 |
| 2 | 5 ms | 74.0 | 0.89 | 43 |
| 2, with an allocator that gives nothing back | 2 ms | 77.0 | 0.94 | 36 |
| 6, without writes | 2 ms | 43.1 | 0.81 | 30 |
| 1, without writes, while it was profiled | 2 ms | 37.1 | 0.82 | 36 |

The first run also paid for touching the machine's memory for the first time. [Earlier runs](2027-01-08-the-servers-cpu-against-the-release.md) with six threads took 89 s for each 12.

## What was chosen

The number of threads in use follows the load, and [connections move](../crates/server/src/transport/balancer.rs) between requests.
Placing only new connections would have been simpler, but a pool that connects while the server is idle would then stay on one thread when it got busy.
The longer pause was dropped, since it costs 7 ms for 2%.

Three rules were wrong at first:

- One full interval of 50 ms doubled the threads. On a busy machine that happened every few seconds, so it now takes two in a row.
- Threads were added only when they were full, which clients that wait for each reply may never make them.
- The number was revised only at requests on open connections, so a surge of new visitors would have found too few threads.

## Three smaller changes

| Change | Why | Gain |
|---|---|---|
| Lineages are shared, as proofs are | Most visitors have seen one of the last few headers | They took 5 to 8 µs a query. What is left was not measured by itself |
| A cached top or base replaces its older version, and a node that the search has ruled out is not judged again | Old versions took room until they were evicted | 151, 150 and 152 µs of proving became 147, 146 and 143 |
| A reply is written in its thread's buffer and then copied | It grew by reallocation, and held at least 16 KiB while it waited | Not measured by itself |

The second row is from `troth measure --cache 30` on 8M rows with random ids. Both builds ran at the same time on the same four cores.

## All together

**The aim was to save 45% of a query's CPU, and it was missed.** The one-machine benchmark ran for 20 s on a quiet AMD EPYC of 32 cores, with `3bbcad20` and these changes in turn.
Both were release builds with frame pointers. Every run had a new seed, every answer was verified, and no request failed.

| | All servers' CPU, s | One server's serving threads, cores | Query p99, ms |
|---|---|---|---|
| Before | 156.3, 153.4, 152.8 | 1.20, 1.18, 1.22 | 35, 35, 35 |
| After | 134.5, 145.6, 135.2 | 0.98, 1.09, 1.02 | 36, 53, 37 |

That is 12% of the servers' CPU, and 15% of the serving threads'. The host disturbed the second of the later runs: the cores waited for it for 64 s, against 2 to 12 s in the others.

On another machine, one server with six serving threads took 4,167 queries and 600 rows a second from lean visitors with TLS, over 8M rows.
It shared eight reserved cores with its load. The builds, which had no link-time optimisation, ran in turn for 12 s each, and no request failed.

| | The server's CPU, s | Query p99, ms |
|---|---|---|
| Before | 13.7, 14.3, 13.4 | 29, 30, 29 |
| After | 11.8, 12.6, 11.0 | 29, 30, 28 |

In one pair of runs that jumped twice from 600 to 12,000 queries a second, the p99 was 36 ms before and 34 after, and nothing failed.

## A mirror's cores

`wrk` replayed 7,000 recorded queries with nonces over TLS, on 400 connections for each of the mirror's cores. The mirror had 8M rows and no writes, and `wrk` and a validator had the machine's other 16 cores.
Only the replies' statuses were checked. The load exceeded what the mirror could serve, and the 6 to 11% that it refused are not counted. Each run took 5 s.

| Cores | Serving threads | Answers a second |
|--:|--:|---|
| 4 | 3 | 48,100; 47,200; 43,400 |
| 16 | 12 | 116,400; 101,500; 114,100 |

**That is 2.4 times, where the target is 3.5.** The twelve threads were evenly loaded, at 80 to 95%, and no lock was among the profile's first fourteen functions. Each answer simply took about half as long again.
The cause was not found. The virtual cores may be pairs of hardware threads, which all 32 being busy would expose. On another machine, one run of six threads answered 2.7 times as much as two.

## Tried and dropped

| Idea | Result |
|---|---|
| Proving a batch of queries together when its time reading arrives, and not each when it comes | 0.975 and 0.976 cores, against 0.958 and 0.965 |
| 85% of the cache for parts that were asked for twice, in place of 60% | 147, 142 and 143 µs, against 147, 146 and 143 |
| Prefetching a crown branch's grandchildren | 146, 150 and 124 µs, against 141, 148 and 126 |

## What is left

Before the smaller changes, one serving thread without writes spent 172 µs on a query:

| Part | µs |
|---|--:|
| Proving: cache misses and look-ups | 26 |
| Proving: decoding and recoding summaries | 17 |
| Proving: the search, rows and the rest | 30 |
| The kernel, of which 19 are for sending | 37 |
| The handshake, of which 9 are for the key exchange | 19 |
| TLS records | 12 |
| HTTP, queues, the runtime and allocation | 31 |

No function has more than 7% of it. Memory is in huge pages already: they held 95% of the server's resident memory.
