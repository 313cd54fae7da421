---
area: consensus
summary: 2f + 1 stamps that show an old header end a query at once
---

# A proof of a stall

## The problem

Once the chain had stood still for 10 s, each query went to all twelve servers for a header that none had, and each write did likewise. An independent review showed that this crowd alone kept narrow links full after the stall's cause had gone.

## The decision

Stamps already say how old the newest header is, and clients already accept a reading of 2f + 1 stamps. So such a reading serves as the proof, the clients' wire is unchanged, and mirrors need no code.
The client still refuses the old header. It only stops asking, and puts the verified rows in the error.

| Option | Verdict |
|---|---|
| The stall need only exceed the client's limit on age | Rejected. With a limit of 2 s, three dead leaders in a row would end requests that are promised to finish |
| A server sends the proof whenever its header is 9 s old | Rejected. Queries would fail in the seconds after a restart or a pause, when all servers are back and the chain is about to move |
| **A server sends it only while fewer than a quorum answer within a second** | Chosen. More than f servers are then away. A lone client waits that second, and a crowd does not |

The price is that a stall in which all validators answer has no proof, and neither has any stall among 3f + 1 validators.
Faulty servers can collect a true proof in such a stall, and so end a query that might have outlasted it. That needs more than f honest validators that have seen no header for 10 s.

A write carries a nonce only once it is 2 s late, so an ordinary write costs no reading. An answer of several replies has no rows in the error, since fetching those would add load during the stall.

On twelve real servers with four paused, three lone queries ended after 0.4 to 1.5 s (*measured*). But so did one that began just as the four resumed, because a server stamps nothing until it has checked its clock.
Such a server now says that it cannot tell the time, which counts as being there. Older servers ignore that message.
