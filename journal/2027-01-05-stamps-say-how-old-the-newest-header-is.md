---
area: consensus
summary: A client tells a server that lags from a chain that is slow, without its own clock
---

# Stamps say how old the newest header is

## The problem

A client stayed with a server that had stopped following until its header was 10 s old. An independent review measured a p99 of 6.6 to 7.3 s with three such servers, against a target of 4.
An honest server now sends clients on when it knows that it is behind. One that is cut off does not know, and a liar does not say.

## The options

| Option | Verdict |
|---|---|
| Take an old answer, and use another server next time | A quarter of new visitors draw a liar first, so one answer in 20 is old (*computed*) |
| Ask other servers whenever a header is over 3 s old | In an overload every header is that old. Each visit would make two more handshakes just then, and cost twice as much (*computed*) |
| **Each stamp of a time reading also signs the age of the newest certified header** | Chosen. It adds 8 bytes to a reading, and no message |

One of a reading's f + 1 stamps is honest, so the least age in it is one that a liar cannot raise. A reply with no reading is asked for again with a nonce, of the same server, if its header is old.
The client's own clock only measures how long ago the reading was. [docs/protocol.md](../docs/protocol.md#time-readings) has the rule.

A liar can sign an age of zero, and so make every server seem to lag while the chain is slow. So a request passes over at most f servers, and each only once.

## Figures (simulated time, in [the model of a crowd](2027-01-05-bound-each-requests-calls.md))

| Servers | Header age p99, before | After; the worst | Waits, p99: new visitors; the others |
|---|---|---|---|
| Three serve headers 8 s old | 8.3 s | 0.66 s; 0.76 s | 553; 64 ms |
| Three fall further behind each second | not run | 1.1 s; 2.3 s | 553; 64 ms |
| The whole chain is 6 s behind | | 1.003 calls for a query | within the targets |

A liar can still serve headers just under 3 s old. After a real delay of the chain it can serve ones 1.5 s older than it did then, for 20 s.
Receipts and lookups of past heights are not judged in this way, and nor is the only server that a client knows.
On real processes, with three liars that repeated old replies, the p99 was 0.32 s and the oldest header 2.99 s (*measured*, one run). No run had real servers that were cut off.
