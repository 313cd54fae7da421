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

## Two runs with these changes
Both were of b2d77047, on the same ledger, with nothing changed by hand. Four machines on crowded hosts were replaced beforehand, and the hosts still withheld up to 1.9 cores from a server.
That build also had [a query that is 9% cheaper](2027-01-10-one-query-is-not-popularity.md), so **the runs do not show what each change gains.** [The manual](../docs/performance.md#twelve-machines-in-three-sites) has their table.

| At 50,000 queries a second | Before | After |
|---|--:|--:|
| Healthy: calls for a query | 1.20 | 1.07 |
| Healthy: connections that a server accepted in a second | about 1,550 | 1,078 |
| Healthy: p99 in ms, open; connecting | 307; 658 | 274; 600 |
| Three faulty: queries a second | 31,900, and 12,100 and 13,100 in the two earlier runs | 46,900 |
| Three faulty: calls for a query; for a write | 3.2; 3.6 | 1.55; 1.5 |

The hint now went to "overloaded" and back, and nine servers at 3.7 cores answered 94% of the load for the whole phase. **The collapse came 30 to 50 s after the other three were back.**
The killed one took 82 s to catch up, and the paused one never did. I did not find what tipped it: their fetching of blocks, the liar's visitors, or only the backlog that had been growing.

**The second run was meant to show a load that Troth does carry through three faults, and it did not.** At 35,000 a second the median server had over a core to spare. But server 9 had fallen behind twice before the faults,
and the quorum then needed it. Headers aged to 7 s at once, writes backed up and were refused, and the crowd collapsed after 100 s. That is L2, and no hint can help with it.

## What I would do next
1. **Make a block cheaper, and put it ahead of queries.** With no queries a block takes 114 ms of its 250 at the median, and with them 157. A validator on a slightly worse host cannot catch up. Under a quota of processor time, a thread's priority does nothing, so a lagging validator must shed more than first calls.
2. **A paused validator that resumes holds up to 473 MB more than it should,** at the cost of its cache of files, and did not catch up in either run. That may be the cause.
3. **A query that nobody answers still calls all twelve servers.** That is what fills the links for good. A signed hint could limit it to f + 1.
4. **A visitor's 300 ms are too few.** A typical first answer takes about 260 ms at the peak, and the publisher sees only part of that.
