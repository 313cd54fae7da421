---
area: overload
summary: A full table evicts visitors only at a limited pace, and a process looks up each host name once for a burst of connections
---

# A full table refuses newcomers, and clients share their look-ups

## The problem

In [the reference run](2027-01-08-the-reference-run.md) the collapse outlasted its cause. A server with a spare core held 10,000 connections, accepted about 7,000 a second, evicted 5,000, and answered 3,000 queries.
The saved metrics and the code showed three causes.

1. **Sockets and memory shared one count.** With 20,000 open files, every connection was charged at least 18 KB so that 15,500 would fill the table, and a handshake was charged 64 KiB.
   So a handshake took 3.6 places. Evictions began at 13,800 connections, and the peak with three dead needs about 13,500. At 10,000, handshakes held half of the table and evicted each other (*computed*).
2. **Nothing limited evictions.** Late headers make writes hold their connections. Those evict visitors, each of which comes back and evicts another.
3. **The native client looked up a host name for each connection.** A look-up takes a thread and cannot be cancelled, so a load machine queued up look-ups whose calls had given up.
   We infer this from one machine that counted 46,990 attempts to connect at once with 20,000 files, since the look-up is the only wait before an attempt takes its socket. `scripts/overload` had used addresses, and so could not show it.

The one late load machine of the third run used at most 32% of its cores while the machine was 72% busy, which counts the time that its host took. That fits the guess of a busy host.

## The options

| Option | Verdict |
|---|---|
| Refuse every newcomer while the table is full | Not built. A stranger could lock everyone out by using each connection every few seconds |
| Always evict the longest idle | Not built. That is the visitor who is about to ask again |
| **Evict connections that have been idle for 5 s freely, and the others at a limited pace** | Chosen. Newcomers beyond that pace wait in the usual places, so the pause of the port and the defences against floods apply to them |
| Give the load addresses in place of names | Not built. Mirrors and the proxy make bursts of connections with the same client |

Sockets and memory are now counted apart. A usual handshake is charged 16 KiB, which is an estimate. The constants were not tuned.

## The result

The command was `scripts/overload late --rate 3500 --cores 0.36 --round-trip 70`, on 8 reserved cores of a crowded machine, with optimised builds without LTO.
**Each row is one run** with a new seed. No compared answer was wrong.

| Servers | Clients | Connections a second, in the 5 s after the pause | Last second with a p99 over 1 s | Verdict |
|---|---|--:|--:|---|
| Old | Old | 5,227, and later 8,010 | 30, the end of the run | Stayed collapsed at 1,682 answers a second, with the load 8 s late |
| New | New | 3,735 | 5 | Passed |
| Old | New | 6,577 | 6 | Passed |
| New | Old | 2,993 | 3 | Passed |

The machine was about a tenth quicker in the last two runs, so they do not prove that either change is enough alone. In all three that passed, some new visitors waited 10 s during or just after the pause.

A first version of the scenario paused the fourth server three times for 3 s. The rounds' timeout grew to 4.9 s, and no row was written for about 20 s. The old build stayed collapsed after that too, and the new one was not run.

## The other scenarios

These are single runs with `--rate 3500 --cores 0.36 --seconds 10`, on the same cores. No compared answer was wrong.

| Scenario | Build | Round trip, ms | Verdict |
|---|---|--:|---|
| `silent` | New | 50 | Passed. New visitors had a p99 of 553 to 590 ms |
| `surge` | New | 50 | Passed. A first attempt never started, because the relay met a device that was still down |
| `double` | New | 50 | **Stayed collapsed** at 1,250 answers a second, with the load 9 s late |
| `double` | New | 0 | **Stayed collapsed** at 941, with the load 1.4 s late |
| `double` | Old | 0 | **Stayed collapsed** at 1,040, with the load 10.6 s late |

So these changes do not end an overload of the processor. In all three runs of `double`, headers were over 4 s old, and the servers ended below their quota. The cause was not found.
One server with 7,000 queries a second could not be judged, since its load shared four cores with it and ran 8 s late.

## The chain's share

On separate machines, queries then no longer collapsed. But the survivors used their whole quota and writes timed out, and each returned server made 2,900 handshakes a second and never caught up.
A server that is catching up now admits only a trickle. `kill` passed once with that, but its servers catch up within seconds, so the gain is not measured.

We also tried holding the serving threads to between a quarter and a half of the quota, while the kernel throttles the server and headers are over 1.5 s old.
These runs of `double` show no gain, since the machine's speed varied by more than the builds did.

| `--rate` | Without that limit | With it |
|--:|---|---|
| 3,500 | Passed | Stayed collapsed while the machine was slow; passed |
| 5,000 | Passed twice, at over 9,100 answers a second | Passed, at over 7,400; passed |
