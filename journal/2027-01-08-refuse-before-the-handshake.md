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
