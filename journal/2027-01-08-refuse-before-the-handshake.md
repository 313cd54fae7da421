---
area: overload
summary: An overloaded server resets new connections and refuses late queries; small idle connections, random eviction, and a short way from socket to proof
---

# Refuse before the handshake, and keep idle connections small

## The problem

On twelve machines the first release answered 30,388 of 50,000 queries a second once three servers were killed, and stayed collapsed when they returned.
Independent reviews found three causes in the server.

1. Under the reference cap of 2,925 MB the connection table held 11,333 idle connections. It evicted the longest idle, which is the visitor about to ask again,
   so from 5,556 queries a second every query needed a handshake.
2. An overloaded server was silent: it dropped SYNs and answered late. A client could not tell it from a dead server, and so called others.
3. HTTP, queues, the runtime and waking took 80 to 130 µs of each query.

[docs/overload.md](../docs/overload.md) has the rules that replaced those.

## The table

| An idle TLS connection | In the process | In the kernel | Charged |
|---|--:|--:|--:|
| tokio-rustls, with hyper's buffers freed | 9.8 KiB | 3.8 KiB | 16 KiB |
| The unbuffered interface of rustls | 5.5 KiB | 3.8 KiB | 9.4 KiB |

The first column is the growth of anonymous memory from 3,000 to 15,000 connections. The second is the sum of the kernel's objects for a socket, from `/proc/slabinfo`.
A query that waits for its time reading was charged 64 KiB. It is now charged what it holds, about 28 KiB: the idle connection, 6.9 KB of futures and its reply.

Twice the peak on nine servers needs 265 MB (*computed*), and the table had 186. It now has 278. Most of the difference comes from halving the threads that wait for the disk, to 16,
since each has 4 MB set aside. The cache of segments keeps its size.

A full table now evicts an idle connection of a random age. Evicting the newest would save a few more handshakes, but a stranger could then hold the table for two minutes.

## From socket to proof

Serving threads now accept for themselves and pass the listener on, parse heads with `httparse`, and call the endpoints for queries and writes without the router.
A socket for each thread (`SO_REUSEPORT`) was not built, because it would let a second server bind the same port unnoticed.

The one-machine benchmark ran on a quiet AMD EPYC of 32 cores, with `d124e1f` and its parent in turn. No request failed, and no compared answer was wrong.

| | Servers' CPU, in s | p99 on an open connection, in ms | On a new one |
|---|---|---|---|
| Before | 286.5, 269.5, 272.8 | 31, 29, 29 | 35, 33, 34 |
| After | 235.2, 243.0, 238.3 | 30, 30, 30 | 37, 37, 37 |

That is 13% of all the CPU, or about 69 µs a query. The parts were compared only on a crowded machine, with one server and recorded queries whose answers were not checked.
In two rounds a query took 295 and 295 µs before, 245 and 266 with the new path, and 228 and 241 when a thread also woke at most every 1 ms. With 2 ms it took 245 and 205.
Most of those runs were starved of CPU, so they do not tell 1 ms from 2. Apart from proving and the handshake's key exchange, the remaining profile is flat.

## Refusals

A queue refuses only after it has done some work without draining. A limit on time alone would refuse after every pause of the machine.
The short backlog, the random dropping of SYNs and the wait of 2 s for a first turn are gone. The SYN filter remains only against a few flooding addresses.
Having the kernel answer a SYN with a reset would halve a refusal's packets, but needs `CAP_NET_RAW`, or else loses the handshakes that are under way.

**The refusals alone do not end the collapse.** These are single runs of `scripts/overload` on a crowded machine, in answers a second:

| Servers | Clients | Scenario, cores and peak | During the fault | Afterwards |
|---|---|---|--:|--:|
| `d124e1f` | the first release's | `kill`, 0.32, 3,800 | 2,369 | 1,187 |
| `d124e1f` | the first release's | `double`, 0.32, 3,800, which was too much even before | 663 | 394 |
| `d124e1f` | a draft with backoff | `double`, 0.32, 2,500 | 952 | 652 |
| With places to wait that adapt, in a test build | that draft | `double`, 0.36, 2,000 | 1,555 | 842 |

In the last two runs the chain was watched, and kept its pace. The clients made 10,000 to 18,000 connections a second for 400 to 1,000 new visitors, and each server had about a tenth of a core left for them.
In every run the load fell 5 s or more behind and ran out of sockets, so the figures after the first seconds overstate the collapse by an unknown amount.

One wrong guess was that a connection which waits for 80 ms in vain costs little more than one that is reset on arrival. With 256 places for each thread, a slow server let every attempt wait.
The number of places now adapts. That helped less than it should: a connection takes a place only once its hello has been noticed, and most refused connections still entered the table first.
In the same run servers refused about as many queries as they answered, so a query may now wait for 250 ms instead of 80.

With that, and with the first release's clients, the last scenario passed with no failure, at 3,980 answers a second. The servers were at their quota but refused almost nothing.
So that run shows neither what the longer wait gains nor a recovery from twice the capacity. It does suggest that the draft's quick retries caused its own collapse.
