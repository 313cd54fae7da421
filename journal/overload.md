# Overload: hedging, refusing, and giving up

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
- refuses a member's write once three blocks have left that member's transactions waiting over a second, and it holds more of them than
  blocks take in 1.5 s. Other members are not refused, and nor is anyone while the chain merely stands still.
- signs a *busy note* while it refuses queries, and sends it to its peers. Each refusal carries its own note, or those of a quorum.
- stops serving for the 40th to the 200th millisecond of a block's execution, while a quorum is busy.

**A phone**
- marks each call that it makes only because another is late or busy, and has a budget of them. It makes none for a minute after one that
  did not help, and for five after it has met an overload.
- gives each server as long as all before it had, for the first half of its time. The rest then get short turns.
- gives up a query at a refusal with a quorum's notes, and a write once 7 of 12 have refused it with their own.
  [protocol.md](../docs/protocol.md#busy-notes) has the exact rule.

## With and without hedging

Twelve machines in three sites, each serving on one thread that shared its core, so that together they could answer about 60,000 queries a
second. The load stepped from 25,000 to 70,000 and back. Verified answers a second, one run each (*measured*):

| | First 10 s | Next 15 s | Then 25,000 again: p99 | Write p99, in the 15 s |
|---|--:|--:|--:|--:|
| Phones never hedge | 51,013 | 57,741 | 89 ms | 619 ms |
| **Phones hedge** | 48,045 | 58,810 | 80 ms | 604 ms |
| They hedge, before the last mend below | 32,800 | 32,439 | 6,729 ms | 5,185 ms |

So there hedging cost 6% while phones were learning of the overload, and nothing after. Refusals came in about 105 ms, of which 50 are the way.

**It costs more where most queries come from phones that have not learnt yet** (*measured*, on the final rules):

| Four servers | Phones | With hedging | Without |
|---|--:|---|---|
| A machine of one core each, offered 10,000 | 50,000 | 9,911; 7,839; 7,795; 9,908 | 8,787; 9,982; 9,630; 9,980 |
| One core for all, offered 18,000 | 50,000 | 4,365; 4,654; 5,947 | 6,945; 6,232; 3,197 |
| A machine of one core each, offered 6,000 and then more | 200,000 | **1,544, and then none,** at 3 to 5 calls a query | not run |

The last happened once, and the same machines later served 6,000. In it nearly every query was a phone's first, as it would be among 2 million
donors. A budget for each phone cannot bound such a crowd.

For writes, 12 servers shared 4 cores and were offered 3,000 to 4,600 rows a second. Nine stages averaged 2,025 rows a second with hedging
and 1,979 without. Hedging did make more calls (1.7 to 9.6 a write, against 1.9 to 3.0), counting those that waited for a socket.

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
| **Give way only in a general overload** | 297 | 4,883 | 80,406 | 96 |

A thread cannot take back its priority without privileges, so giving way is a sleep.

## What remains

- **Hedging by a crowd of new phones can still deepen an overload,** as above. And a server whose refusals fill its core answers nothing: it
  could serve a fixed share, however late. Neither is mended.
- **A flood still slows the chain somewhat:** by a fifth at the median, and single gaps reached 1.8 s. The machines' network tunnel was
  near its limit, and carries the votes too.
- **A refused write costs seven calls.** One would do if a phone could tell that a note is about its own member.
- More than f liars can replay fresh notes about one member's writes to end another's, as "unknown".
- One liar can draw out a real overload by 3 s, for the phones that ask it first.
- The benchmark's phones share sockets, 8,000 to a machine, and it fails a request once 16,000 are waiting. Real phones have no such limit.
- A full lane for cold or costly queries, and a full table of connections, refuse without notes.
