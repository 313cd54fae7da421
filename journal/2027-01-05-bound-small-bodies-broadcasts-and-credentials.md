---
area: overload
summary: A review of the server's bounds; what was only estimated is measured, and three gaps are closed
---

# Small bodies, broadcasts and credentials are bounded too

[The bounds on a server](2027-01-05-evict-the-slowest-and-hold-only-bytes.md) left four costs that were only estimated. An independent
review measured them. Each figure is one run of the test build, with 4 validators on loopback, of which one is the attacker or is down.
Each server had 4 cores of a busy machine.

| Attack | Before | After |
|---|---|---|
| 16,000 connections stall within a request: the server's peak memory, from 86 MiB | 2,348 MiB | 812 MiB |
| A validator reads slowly for 60 s, while members send large transactions: a peer's peak memory | 800 MiB, and growing | 292 MiB |
| A validator floods one server with signed queries of 250 KB: other clients' median wait, from 0.5 ms | 41 ms, none refused; 38 ms if unsigned | not changed |
| A validator asks each peer for 64 blocks of 2.4 MB a second: blocks in 10 s, of 41 | 41; each peer sent about 50 MB a second | not changed |

**Heads and uncharged bodies are held to 8 KiB,** down from 32. A stalled connection held about 145 KiB: the head, the read buffer and
a body that had grown by doubling. The longest head that our clients send is a cacheable query, at about 4 KiB. We did not charge every body,
because a flood of large messages could then evict the usual small ones.

**A large broadcast is sent to each peer separately,** as a handle on one shared buffer, and counts against that peer's 32 MiB.
A single charge for the buffer would last until the slowest peer had read it, and so let that peer silence a server towards all the others.
Channels for small messages keep the library's broadcast, since its limit on their number bounds their bytes too.

**A validator's credential counts only once.** It was good for 5 minutes, for any request. Whoever saw one could open 16 connections with it,
and so evict that validator's state sync from its own share (*read*, not run). We did not sign the request's body instead, because the
same request could still be replayed.

**Requests for old blocks are not limited in bytes.** We expected them to stall the block log, but it serves consensus first. A limit would
have to answer "ask another" in the library's private wire format, or else make an honest validator that is catching up wait for timeouts.
They [have since been limited](2027-01-05-budget-the-bytes-of-old-blocks.md).

**The last server in reach may exceed its share of an answer.** A client cuts off a page at 4 MiB once its server has sent more than the
others. But a member's keys can make honest pages of 6 MiB, and with only one server in reach the client cut off the same page until it timed out.
The limit is now lifted once every other server has failed or had its turn, which is outside what the bound on liars assumes.

**Handshakes without timestamps are safe** (*read*, in the network library). The listener's reply has a fresh key, so a replayed third message fails.
A peer's place is reserved only after that message, so a replay cannot displace a live connection. It holds one of 1,024 places for
handshakes for up to 5 s, as a silent connection does. A flood of those from 32 addresses did not keep two restarted validators out.
