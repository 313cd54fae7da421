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

The number of threads in use follows the load, and [connections move](../crates/server/src/http/balancer.rs) between requests.
Placing only new connections would have been simpler, but a pool that connects while the server is idle would then stay on one thread when it got busy.
The longer pause was dropped, since it costs 7 ms for 2%.
