---
area: overload
summary: Nothing is refused; the newest work first, addresses in equal shares, and handshakes last; what each remaining mechanism earns
replaces: overload.md, shares.md
---

# One queue for overload

## The problem

An overloaded server [refused late queries](overload.md), and had about ten mechanisms to keep those refusals from filling it. On 12 machines
it still collapsed: a quarter of the queries failed once three servers were killed, and it had not recovered a minute later.
Its table held 16,384 connections, and 7,500 under a cap of 2,925 MB, while visitors who linger need about 15,000 (*computed*).
Nothing was shared between addresses, and TLS was about to make each new connection dearer.

A server now refuses no query. [docs/overload.md](../docs/overload.md) has the rules. The old design is in `24bdfb9`, and was measured at `30b20eb`.

## How it was measured

Every figure is *measured*, and is one run unless it lists several. The virtual machines' speed drifted by up to twofold within the hour.

**Crowds.** Four servers had a machine each, 2M rows and one serving thread. Two load machines were 50 ms away, and ran `troth bench --visits` with TLS and 100 rows a second.
With a whole core for each server, the load machines gave out first, at 1.5 times capacity. So after a warm-up the threads that serve and accept were held to 15% of a core.
**The four servers then had a capacity of about 1,200 queries a second.** The chain and the kernel's work on packets were not limited, which flatters dropping packets.

**Floods.** One server had two cores of a machine, and a small program on the other six played both sides without TLS. The honest side sent 2,000 queries a second
from 400 addresses, with a new connection for every five. A query counts as answered if that took under a second.

## Old and new in a crowd

The load was 1,800 or 3,600 queries a second for 15 s, which is 1.5 or 3 times that capacity, and then 600. Both designs had the same client in the first four rows.

| Server | Load | Answers a second | Writes failed, of 3,000 | Calls for a write, at worst | A connecting query's median wait, 10 to 15 s after the load fell |
|---|---|--:|--:|--:|--:|
| Old | 1,800 | 654 | 0 | 2.2 | 3.2 s |
| **New** | 1,800 | 1,086 | 0 | 1.0 | 1.7 s |
| Old | 3,600 | 680; 755 | 282; 254 | 3.5; 3.0 | 3.9; 3.7 s |
| **New** | 3,600 | 1,018 | 0 | 1.0 | 2.7 s |
| **New, with the final client** | 1,800 | 1,298 | 0 | 1.0 | 185 ms, which is normal |
| **New, with the final client** | 3,600 | 1,250; 1,455 | 0 | 1.0 | 467; 449 ms |
| The same without hedging | 1,800 | 1,626 | 0 | 1.0 | 171 ms |
| The same without hedging | 3,600 | 1,238 | 0 | 1.0 | 392 ms |

The final client [gives up an attempt to connect](2027-01-05-bound-each-requests-calls.md) after 1.9 s. The median gap between blocks was 251 ms in every run.
The last four rows are from half an hour later, and the 1,626 shows that capacity was by then higher than 1,200. Against that figure the overloads were milder,
the larger one kept 77 and 89% of capacity, and **hedging cost a fifth of the answers in the smaller one.**
With the old design at 3 times capacity the load ran out of sockets, which accounts for some of the failed writes.
When donors stayed and shared connections, 6,000 queries a second got 1,041 answers from the old design and 1,718 from the new. The load ran out of sockets in both.

**A cold start.** The same four servers, with two cores each and no quota, went from idle to 6,000 queries and 600 rows a second in 10 s. No request failed in two runs. The p99 was 91 and 158 ms on open
connections, and 254 and 462 ms on new ones. That load is about a third of each server's share of the peak.

## Old and new in a flood

The share of honest queries that were answered in the flood's first 3 s, and in the next 4.

| The flood | Old | New |
|---|--:|--:|
| One address; 1,000 connections ask cheap queries without pause | 64%; 100% | 100%; 100% |
| The same with costly queries | 82%; 93% | 100%; 100% |
| The same, and the honest queries are large too, at 20 a second | 0%; 1% | 100%; 100% |
| One address; 4,000 clients connect anew for each cheap query | 44%; 47% | 99.8%; 100% |
| One address; 1,000 clients connect anew for each costly query | 92%; 96% | 100%; 100% |
| Cheap queries from the honest clients' own address, who send 500 a second | 83%; 100% | 85%; 100% |
| Costly queries from that address | 96%; 100% | 100%; 100% |
| 200 addresses; 2,000 connections | 19%; 79% | 88%; 99.5% |
| One address; 8,000 connections send a byte at a time | 98%; 84% | 99.8%; 95% |
| 3,000 addresses, which connect anew for each query | not run | 83%; 74% |

## What each mechanism earns

Each was switched off in turn. "Crowd" is answers a second at 3 times capacity, which were 962 with everything on. Such runs differ by about 15%.

| Mechanism | Without it | Verdict |
|---|---|---|
| Accepting no more while enough new connections wait | Crowd: **1** | kept, and it matters most |
| A short backlog meanwhile | Crowd: 820 | kept on weak evidence, which [an earlier trial](overload.md#a-crowd-of-new-phones) supports |
| Open connections before handshakes | Crowd: 857, and the p99 on open connections went from 0.8 s to 8.9 s | kept |
| Newest first | Crowd: 994, so **no gain**. In the first 3 s of the flood from 200 addresses, the median wait went from 1 to 21 ms to over 300, and 68% were answered against 79 to 88% (three runs each) | kept, at four lines |
| Shares by address | The first flood above: 0% answered | kept |
| Busy connections last | The floods from the same address and from 200: 1% and 49% | kept |
| The kernel ignores a flooding address | The flood of 4,000 clients: 90% | kept |
| A turn for each 0.5 ms of reading | The flood of single bytes: 42% and 56% | kept |
| Writes first, and a member's connection exempt | Write p99 in the crowd went from 0.5 s to 2.3 s; to 2.1 s without the exemption alone | kept. The class by itself showed little, and costs one line |
| Threads for costly queries | In a costly flood, the cheap queries' median wait went from under 1 ms to 11 ms | kept |
| Their low priority | In that flood the p99 went from 4 ms to 10. Of 16,000 rows a second offered to one server, 9,000 to 15,900 were written, against 14,800 to 15,500 | kept on weak evidence |
| A quarter of the cores for the chain | On one server of 4 cores in a flood, write p99 went from 385 and 358 ms to 425 and 417 | kept, at one line |
| [Short time slices](scheduling.md), the one `unsafe` call | On 2 cores that were 60 to 70% busy, **no gain** in three pairs of runs. With the machines saturated, the median gap between blocks went from 285 and 256 ms to 397 and 364 | kept |
| Threads for cold reads | not switched off here | kept |

These went with the old design, which lost as a whole, and were not measured one by one: refusing late queries; refusing hedged requests first;
answering one query after three refusals; setting connections aside and recalling them; shares by connection; forfeits; marks on addresses;
refusing when a lane is full; refusing replayed writes; and signed notes about queries. With those notes went an attack in which three liars sent 20 of 60 new clients away.

The code is no shorter than before: about 730 lines decide who waits, against about 510 without the notes. It does more, since the old design knew nothing of addresses' shares or of handshakes.

## Connections

The HTTP library's buffers are now freed while a connection is idle. Memory for each connection, without the kernel's 4 KiB or so (*recalled*):

| | Plain | TLS |
|---|--:|--:|
| Idle, with the buffers kept | 21.8 KiB | 30.6 KiB |
| **Idle** | **1.3 KiB** | **12.1 KiB** |
| Stalled within a request | 38.9 KiB | 50.3 KiB |

So a server with 2,925 MB holds 22,000 idle visitors, or 15,000 if it may open only 20,000 files (*computed*). While 51,000 silent connections were opened, all of 1,077 new clients
were served, and the server's memory went from 73 to 136 MiB.

## Wrong guesses

- **That serving the newest first would be enough.** The first version accepted every connection and closed the oldest. It fell to no answers at all,
  because an unanswered client connects to every server. Not accepting is what protects a server, and the order of serving adds little to that.
- **That more waiting connections would do no harm.** Each that is closed unread is wasted work. With room for 1,024, 256 and 64 the crowd got 608, 962 and 1,219 answers a second.
  Those threads had 15% of a core, so 256 for a whole thread corresponds to about 40 there.
- **That a busy address could always be ignored.** Each time that it is heard again, a round trip's worth of its attempts arrives at once. With the load
  on two addresses that left 244 answers a second, against 608. So an address is now ignored only while some other address wants to connect.
- **That turns could be given in proportion to the connections that were read.** A burst of reads then gave a flood all its turns before it had been charged for one. A test found that.
- **That a quota on the whole process would make a small server.** It starved the chain, so those runs were discarded. So were the first runs of all, in which one run's load
  was still retrying when the next run's servers started from the same genesis. Its comparison then reported 5 and 6 wrong answers. No run reported any once they were kept apart.

## What remains

- After the larger overload, waits are not yet normal 10 s later, and their p99 is still 2 s. A server cannot tell an old query from a new one before it has paid for the handshake.
- A status request or a write passes queries only on an open connection. On a new one it waits with the handshakes.
- A crowd that comes from a few addresses, such as reverse proxies, is served less well while any other address is connecting.
- A member's new writes never wait. At 16,000 a second to one server, most of that server's queries were late, though the load's own cores may have been the cause.
- These runs had four servers, a throttled thread and no throttled phones. [docs/performance.md](2027-01-08-measurements-up-to-the-first-release.md) has the runs at full size.
