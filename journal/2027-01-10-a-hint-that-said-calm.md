---
area: overload
summary: A publisher probed only on open connections, so its hint said "calm" throughout a collapse; it now connects as a visitor does, and names servers that lag
---
# A hint that said "calm"

## The question
Two runs on twelve machines [had collapsed](2027-01-10-where-the-time-goes.md), and their logs did not say why. One machine cannot hold that load. What do the servers' kernels and the publishers see while it happens?

## The run
It was the same reference run of 45M rows, with phases of 100 s, on 80820cc6. Four of the twelve machines were replaced beforehand, since their hosts withheld over a third of their time. The load was 44 processes on 22 machines, for more sockets.
A further machine served the publisher's file, as an app's host would. I changed that file's hint by hand from 50 s into the faults, so the last two phases are no measurement of the product. None of 545 compared answers was wrong.

| | Healthy | One killed, one paused, one lying | Those back |
|---|--:|--:|--:|
| Queries a second | 49,100 | 31,900 | 700 |
| p99 in ms: open; connecting | 307; 658 | never | never |
| Failed requests | 0 | 498,000 | 1,674,000 |
| Connections that a server accepted in a second, in samples | 1,550, where 833 are needed | 2,800 to 5,000, where 1,111 are | 3 to 4,400 |
| **The publishers' hint** | calm | three named, and 250 ms | **one named, and otherwise calm** |

## What it showed
1. **The hint was blind.** A publisher asked on connections that it kept open. An overloaded server puts those first, by design, and turns only new ones away. So while servers reset 3,000 connections a second, the hint told visitors that further calls harm nobody.
2. **Healthy visitors hedged in vain.** A first answer typically took 260 ms, and a visitor calls two more servers after 300. About 45% of all connections were reset by their own clients. The publisher's times stayed just under its threshold of 200 ms.
3. **One server lagged for the whole run,** since its host withheld 40% of its time. It refused every first call, and answered 3,351 queries where the others answered 500,000 or more. The publisher's client simply asked it again, so the hint did not name it.
   With three servers down the quorum needed that one, and headers aged by up to 9 s (L2).
4. **A publisher's checks failed too,** since each needs new connections to a quorum. No hint was written during a check, and the lease would have ended after five minutes.
5. **The end state belongs to the tunnels.** They queued the visitors' packets for longer than any timeout, while the validators' own traffic passed. So a server saw no sign of a full link, had 4,096 half-open connections, and used under one core.

## What changed
- Each round also opens a new connection to each server. If most servers have turned two of the last eight away, the hint says "overloaded". Otherwise the spread of the times counts, since their level depends on where the publisher stands.
- A server that answers only a second call is named, as far as the list has room.
- A check calls a refused address again for up to 5 s, and the hint goes on beside it.
- In an overload a held write has turns as long as a query's. Writes had made 4 to 11 calls each.
- A client that has had a hint by datagram no longer fetches the 18 KB file when a later datagram is lost. In the second run, that file came from a validator's machine, whose link filled first. That cause is not proven.

A refused new connection does not name its server. At 5% of refusals, that would send a twelfth of the crowd to other servers at random each second.

## Wrong guesses
- I took the early copies of held writes for a main cause. The budget of hedges bounds them to about 43% of the writes, which is 150 calls a second for a server, or under 0.02 cores (*computed*). They stay as they were.
- I expected that the leases had ended, and that everyone cross-checked. The publishers' logs show that each got a check through in time.
- Saying "overloaded" by hand, 100 s after the faults, did not end the collapse. The queues in the tunnels were full by then. A hint can only keep a crowd from getting there.
