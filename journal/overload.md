---
area: overload
summary: Servers refuse by how long a request has waited; signed notes let a refused phone give up; a flood and the chain
---

# Overload: hedging, refusing, and giving up

**Only the rule for a member's backlog still stands.** Later entries have [the server's queue](2027-01-05-one-queue-for-overload.md),
[the client's calls](2027-01-05-bound-each-requests-calls.md) and [the notes](2027-01-05-one-refusal-proves-a-backlog.md).

## The problem

A new phone must be ready to ask three servers, since one in 22 draws two bad ones ([choice.md](choice.md)). It cannot tell those from
an overload. It must also go on to every server that might be the one honest one. So a network that fell behind got up to 13 calls for
each query, and 9 to 32 for each write, and stayed behind after the load had gone.

**A refusal costs about half of what an answer does,** most of it in the kernel. So refusing *adds* load unless it also ends the request.
With k calls for each refused request, a network that refuses all of them bears 0.45 k times the offered load (*computed*). That recovers
only if k is 1 or 2. This took three tries to see.

## The rules

**A server**
- times each connection from being ready to being served. With 8 or more waiting it refuses a *spare* call that waited over 10 ms, and
  once that has lasted 500 ms ([why](serving.md)), a query that waited over 50.
- in such an overload gives each connection [an equal share](shares.md) of its time.
- after three refusals in a row answers the next query, however late.
- in it also sets aside, unread, a connection that has waited over 75 ms, and gives those one turn in eight.
- takes only 100 new connections a second while every thread has over 64 set aside, and cuts the kernel's queue of them from 4,096 to 64.
- refuses a member's write while that member is [behind](#a-backlog-is-not-an-overload), and it holds more of its transactions than blocks
  take in 1.5 s. Other members are not refused, and nor is anyone while the chain stands still or catches up.
- signs a *busy note* while it refuses queries, and sends it to its peers. Each refusal carries its own note, or those of a quorum.
- serves on only three quarters of its cores, so that the chain keeps the rest.

**A phone**
- marks each call that it makes only because another is late or busy, and has a budget of them. It makes none for a minute after one that
  did not help, and for five after it has met an overload.
- gives each server as long as all before it had, for the first half of its time. The rest then get short turns.
- gives up a query at a refusal with a quorum's notes, and a write once 7 of 12 have refused it with their own.
  [protocol.md](../docs/protocol.md#backlog-notes) has the exact rule.

## With and without hedging

Twelve machines in three sites, each serving on one thread that shared its core, so that together they could answer about 60,000 queries a
second. The load stepped from 25,000 to 70,000 and back. Verified answers a second, one run each (*measured*):

| | First 10 s | Next 15 s | Then 25,000 again: p99 | Write p99, in the 15 s |
|---|--:|--:|--:|--:|
| Phones never hedge | 51,013 | 57,741 | 89 ms | 619 ms |
| **Phones hedge** | 48,045 | 58,810 | 80 ms | 604 ms |
| They hedge, before the last mend below | 32,800 | 32,439 | 6,729 ms | 5,185 ms |

So there hedging cost 6% while phones were learning of the overload, and nothing after. Refusals came in about 105 ms, of which 50 are the way.

For writes, 12 servers shared 4 cores and were offered 3,000 to 4,600 rows a second. Nine stages averaged 2,025 rows a second with hedging
and 1,979 without. Hedging did make more calls (1.7 to 9.6 a write, against 1.9 to 3.0), counting those that waited for a socket.

## A crowd of new phones

A budget for each phone cannot bound 2 million donors, most of whom have met no overload yet. And a phone that hears nothing *must* make three
calls within 400 ms, or it misses its target among liars. So only a server can help, by not being late.

The first benchmark hid this: its phones stayed, learnt, and shared sockets. With `troth bench --visits` each waking phone is new, opens its
own connections, and asks about five times. **The servers then fell to no answers at all, and stayed there after the load had gone.** Late
replies brought hedges, each hedge was a new connection, and refusing them all filled the thread.

Four servers of one core, which together answer 7,000 to 10,000 such queries a second. Verified answers a second over 12 s, while 12,000 were
offered. Each figure is one run, and the designs took turns on four such networks (*measured*):

| Servers | Phones hedge | Phones never hedge |
|---|---|---|
| Only refuse | **627; 0; 669** | not run |
| Also answer a share, set aside, and stop accepting at 512 | 7,690; 7,843; 7,497 | 7,752; 7,619; 7,886 |
| The same, but accept everything (10,000 offered) | **2,077; 1,758** | 8,861; 4,871 |
| **Stop at 64, with a short queue in the kernel** | 6,197; 6,538; 5,920; 6,150 | 7,964; 4,953; 5,388; 7,805 |
| The same, but refusing after 100 ms of crowding and 30 of waiting | 6,540; 5,871; 5,296; 9,493 | 7,985; 6,810; 6,170; 7,495 |

So hedging cost 5% on average, at 7,500 offered too, and runs differ by far more than that. The second row answers most, but from a stale
queue in the kernel: once the load fell to 4,000, its median wait over the next 10 s was 1.6 s, against 0.2 to 0.9 over 8 s for the fourth.
The fifth would refuse after hiccups at the peak.

In these runs one swamped thread stopped all accepting. A review showed that 100 connections could then shut out everyone else.

The final rules were measured again, on machines that then had under half that capacity, and on one machine with no tunnel:

| Offered | Phones hedge | Phones never hedge | Cost |
|---|---|---|--:|
| Slow machines, 7,500 | 2,247; 2,410; 2,499; 2,799 | 3,160; 3,020; 3,048; 3,168 | **20%** |
| Slow machines, 12,000 | 2,719; 2,995; 3,045; 2,999 | 3,235; 3,807; 2,950; 3,261 | **11%** |
| Four servers on two cores of one machine, 12,000 | 9,152; 11,919; 7,770 | 9,098; 10,036; 9,914 | 1% |
| With [shares](shares.md): two cores, 16,000 | 8,646, the mean of 8 runs from 6,985 to 10,707 | 9,279, of 8 from 7,738 to 13,116 | 7%, or none by the median |
| With shares: one core, 8,000 | 3,708 ± 273, of 12 runs | 3,200 ± 204, of 12 | none |
| The same at `2e36715` | 2,901 ± 90, of 12 | 2,917 ± 100, of 12 | none |

Where the server is the bottleneck, 35 runs of each show no loss of answers that stands out from the noise. Serving a spare call like any other when it
comes on a new connection, whose cost is already paid, gained nothing (3,215 ± 119).

No run collapsed, but **hedging is not free where packets cost more than answers.** A server cannot refuse a packet that has already arrived,
and a phone cannot tell a dropped one from a dead server. That cost did not grow with the overload.
On the slow machines 4,000 a second was still an overload, so recovery was seen only on the last, within 6 s.

**Hedging seemed to make an overload last longer.** When the load then fell to 1,500 a second, 2,468 queries failed with hedging and 812 without (8 runs
of each, `f8699eb`). The guess was that phones went on knocking at servers that took no connections. A phone that stops after 900 ms brought it down to 792 once,
and then showed no gain in four more trials (`49f30e6`), so it is not kept.

**Most of that tail was the benchmark's own.** One load process has 8,000 sockets for queries, and further calls wait in a queue that real phones do not have.
Hedges fill it sooner. With five load processes no call waited for a socket. Four servers shared 0.6 of a core, and new phones offered 6,500 queries a second
for 8 s, and then 700. The two kinds of phone took turns, for 36 runs each (mean ± standard error):

| Phones | Answers a second in the overload | Failed, of 52,000 in it | Failed, of 5,600 after it | Median wait after it, ms | Calls for a query |
|---|--:|--:|--:|--:|--:|
| Never hedge | 2,380 ± 45 | 15,474 ± 375 | 1,227 ± 61 | 819 | 1.05 |
| Hedge | 2,479 ± 62 | 17,739 ± 486 | 1,313 ± 43 | 1,143 | 2.18 |

So the servers answer as many with hedging as without, **but 34% of requests fail against 30%, and waits stay longer afterwards.** That still counts as deepening an overload. In four of the hedging runs
the load itself ran late. The runs on slow machines above also reached the limit on sockets, and were not taken again.

**The wrong guess** was that the order of serving would be enough. The third row shows that it is the connections that cost. These machines are
harsh: their network tunnel runs on the same core and ahead of the server, and took over half of it.

## What was tried

Unless it says otherwise, on four servers sharing one core, which answers 12,000 to 15,000 queries a second. That setting is noisy.

| Design | What happened (*measured*) |
|---|---|
| Queue everything | a third fewer answers than with refusals and no hedging; writes waited 8 to 10 s |
| Refuse spare calls first, and nothing more | 4,400 to 4,800 against 6,500 to 6,600 without hedging, on a slower machine |
| End a read at its second refusal (`7042c7b`) | taken out after a review: two liars could end reads |
| Refuse late writes, with no notes | **worse than holding them:** 1,200 to 1,600 rows a second against 1,900 to 2,300, at 9 calls a write |
| Refuse a write as soon as its member's oldest is a second old | the simulation failed: it refused during any stall, which is no overload |
| Give up at f + 1 notes | a review showed that 3 liars and one crowded server could end a request that 8 idle ones would serve |
| Notes, on the usual multi-threaded runtime | 7,000 to 8,300 against 9,700 to 12,500 without hedging. It keeps only its newest 256 tasks in order, so 7,000 requests lay unread while the server saw short waits |
| A single-threaded runtime | the third row above. New connections and woken requests got one turn in 31, and hedging makes many |
| **The same, with every second turn theirs** | the second row above |

**The wrong guess** was that the phones' rules were at fault. Three changes to them helped little. Twice the server simply could not see its queue.

## A flood of queries and the chain

Twelve machines of 4 cores, offered 100,000 queries and 5,000 rows a second for 15 or 20 s. Each figure is one run.

| Serving threads | Block gap, p50 ms | Rows a second | Queries answered | Query p99 at the peak, ms |
|---|--:|--:|--:|--:|
| As all others | 377; 438 | 4,543; 3,890 | 95,690; 89,808 | 87; 101 |
| Always at nice 5 | 280; 269 | 4,802; 4,857 | 83,520; 87,107 | **238; 229** |
| Sleeping during execution, in a general overload | 297 | 4,883 | 80,406 | 96 |
| At nice 10, in a general overload (4M rows, as all below) | 288 | 4,642 | 95,339 | 80 |
| The same at nice 19 | 439 | 4,588 | 89,451 | 88 |
| At nice 10, and three threads | 265 | 4,788 | 95,242 | 94 |
| At nice 10, and two threads | 262; 261 | 4,856; 4,829 | 83,289; 81,945 | 87; 163 |
| Two threads, as all others | 272 | 4,757 | 90,950 | 87 |

A thread cannot take back its priority without privileges, so a stand-in thread drove each runtime for the spell (`88f58e2` has it, at nice 3).
It looked best here, and **was taken out** after runs on machines that could barely carry the peak. There it made replies late, which kept the
overload going. Of 50,000 queries a second, these were answered in the last 15 s of a run:

| Nice 10 | Nice 3 | As all others |
|---|---|---|
| 30,797; 30,297; 42,268; 49,905; 30,552; 36,801; 42,996; 39,960 | 50,039, but about 42,000 on other machines | 49,699; 50,078; 49,831; 49,288; 50,009; 50,005 |

Fewer threads did more for the chain than priority, so **a server serves on three of its four cores.** That very setting was flooded only on one
machine: four servers of 4 cores, which served on two threads since they shared it, with 4M rows, 5,000 rows a second, and 1,000 connections to each that asked one query without pause. No proof was shared.

| The flood | Block gap: p50; p99 | Of 200 other queries a second, answered | Write p99 |
|---|--:|--:|--:|
| None | 251; 253 | all | 379 to 480 |
| One row, 31,000 a second each | 251; 254 | all | 459 |
| 100 rows, 17,000 a second each | 251; 254 | 178 | 473 |
| A count by an unindexed column | 252; 257 to 260 | **13; 15; 14** | **10,076; 3,227; 2,967** |
| The same at `742e414`, before any was set aside | 251; 261 to 288 | **58; 56** | 525; 524 |

The chain kept its pace, **but a flood of costly queries starved cheap ones.** [Equal shares](shares.md) have since mended that.

## A backlog is not an overload

At first a member was behind once three blocks had left its transactions waiting over a second. At the peak that refused 900 writes
when three servers were killed, and 15,252 in the first 37 s among liars, though a write may then take 4 s.

**The wrong guess** was that a member should be allowed more. But members take turns, so after a stall the busiest is served slowly until
the others have caught up. Its own lane looks just as it does in an overload. Only the whole queue tells them apart: after a stall it is
longest at the first block, and in an overload at the latest.

So now a block that leaves a member's transactions late is a *setback* only if the whole queue is longer than at any block since they
became late, or longer than blocks take in 5 s. A member is behind after 5 setbacks, or 40 such blocks of any kind, and until it has had
nothing late for a second.

Only one block counts in each tenth of a second. One storm in 500 found a server that had been cut off, and that took the blocks it
then caught up with for setbacks, and refused a write.

The model in `pending/backlog/tests.rs` has 40 members by Zipf's law, who write 5,000 rows a second (*computed*):

| Behind after | Refused: a 2 s stall at 80% of capacity | Refused in 60 s: 3 dead leaders in a row | 10,000 against 6,000: first refusal; longest queue; last | Others refused: a flood and a stall |
|---|--:|--:|--:|--:|
| 3 blocks | 5,514 | 16,928 | 1.8 s; 11,196; 6,990 | 2,349 |
| 3 blocks, and it may hold 4 s | 3,815 | 8,989 | 1.8 s; 11,628; 10,737 | not run |
| 20 blocks | 1,007 | 0 | 6.1 s; 27,937; 20,515 | not run |
| 5 setbacks, until nothing is late | 0 | 0 | 2.3 s; 15,819; 12,078 | 0 |
| **5 setbacks, until a second of calm** | **0** | **0** | 2.3 s; 13,144; 5,530 | **0** |

**The price:** an overload *with* dead leaders is refused after 7.3 s, not 3.1, and its queue reaches 47,000, not 30,000. As an overload
begins, the busiest member's writes wait up to 16 s, not 13.

Twelve real servers and their load shared 8 cores of a busy machine, so these are rough. Writes that failed (*measured*):

| Rows a second | Before | After |
|---|---|---|
| 3,000, with 4 servers paused for 2 s | 0; 0; 1,417 | 0; 0; 0 |
| 5,000, with 3 killed | 0 | 0 |
| 5,000, with 3 liars | 1,326 | 0 |
| 5,000, with 4 paused for 2 s, which was more than those cores could make up | 14,178; 5,025 | **24,069**; 1,194 |

The last row shows little. Few calls were refused after the change, and the load seems to have run out of sockets, as it did in both runs
at 14,000 rows a second. So refusing in a lasting overload was shown only by the model. A write that waits 2 s is also sent to more
servers, which is work that a longer backlog adds and the model leaves out.

**Blocks do not shrink for long after a hiccup** (*read, not measured*). One slow block at most halves the next, each quick one restores half
of what is missing, and three dead leaders' rounds are excused. That was left alone.

**A refused phone does not try again by itself.** A refusal now means an overload that has lasted, and each try costs seven calls.

## What remains

- **Across a tunnel a flood still slows the chain,** by 4 to 8% at the median and twofold at p99. The tunnel took 1.3 of 4 cores, and carries the votes too.
- **A refused write costs seven calls.** One would do if a phone could tell that a note is about its own member.
- More than f liars can replay fresh notes about one member's writes to end another's, as "unknown".
- One liar can draw out a real overload by 3 s, for the phones that ask it first.
- While a server holds back connections, a new phone's write waits with the queries, and a phone that cannot connect is not told why.
- A load machine has 20,000 sockets, and fails a request once 16,000 are waiting. Real phones have no such limit, and the runs above reached it.
- A full lane for cold or costly queries, and a full table of connections, refuse without notes.
