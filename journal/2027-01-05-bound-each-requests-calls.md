---
area: clients
summary: A query calls each server once in an overload, and a client no longer looks for a quicker server; what each mechanism earns
---

# Bound each request's calls, and stay with one server

## The problem

The client protected the servers with a budget of hedged requests that it learned over minutes. Real clients connect, ask about five times
and leave, so they learn nothing. And the server no longer refuses in an overload: it is late, or leaves a new connection unread. The old client took a closed
connection for a dead server, called the next at once, and then called each again every 2 s.

## The model

`cargo nextest run -p troth-client crowd --no-capture` runs the real client, with real signatures, against twelve queues in simulated time. Visitors ask five times, 2 s apart, 50 ms away.
A server serves open connections before handshakes, and the newest first. A handshake costs three answers. *Goodput* is answers as a share of capacity.
*Recovery* is how long the p99 stays over 600 ms for new visitors or 250 for the others, once the load is back at 0.6 of capacity.

Each figure is one run with one seed. A model server is a hundred times slower than a real one, and **the cost of a connection that is never read is a guess.**

| Servers close what they cannot serve, at 3% of an answer | Goodput at 1.5 and 3 times capacity | Calls for a query | Recovery | After an outage of 30 s |
|---|---|---|---|---|
| The old client (\*) | 0.54; 0.00 | 25; 33 | 44 s; 53 s, and never at 0.8 | 31 s |
| **The new client** | **0.83; 0.41** | 6.3; 10.6 | **7 s; 8 s** | 10 s |
| The same without hedging | 0.84; 0.42 | | | |

(\*) In a first version of the model, whose visitors did not wait for one answer before they asked again, and whose load fell to 0.5.

| The kernel ignores them, at 1% for each packet, as in the real server | Goodput | Recovery | After an outage |
|---|---|---|---|
| The client's kernel repeats each attempt for 15 s (\*\*) | 0.72; not run | over 24 s | over 24 s |
| **Connecting is given up after 1.9 s** | **0.87; 0.61** | **8 s; 8 s** | **13 s** |
| The same without hedging | 0.87; 0.61 | | |
| Given up before the first repeat (\*\*) | 0.94; 0.81 | 8 s; 10 s | 14 s |

(\*\*) With 6.4 s for the first round. The last row meets the target for goodput, but would shut out every link whose round trip is near a second.

| Three bad servers: p99 in ms, new visitors; the others | While they turn bad (2 s) | The next 38 s | From 10 s on | Calls |
|---|---|---|---|---|
| *Target* | *600; 250* | *600; 250* | *600; 250* | |
| None | | 254; 64 | | 1.003 |
| Dead | 400; 261 | 354; 207 | 354; 64 | 1.10 |
| Silent | **2,043; 565** | 554; **358** | 554; 64 | 1.13 |
| Slow by 200 ms | 454; 264 | 454; **258** | 454; 221 | 1.26 |
| Lying | **744; 383** | 554; 217 | 554; 64 | 1.14 |

The other nine servers' shares were each within a quarter of the mean.

## Each mechanism switched off alone

These were run against servers that close, with 6.4 s for the first round.

| Without | What changed | Verdict |
|---|---|---|
| No second call to a server that left the query unanswered, in an overload | Goodput 0.63 and 0.01; recovery 32 and 41 s. But a burst of 3 s failed no query, against a fifth of its own | Kept |
| Asking all servers early, instead of over the whole timeout | Recovery 22 and 29 s, against 8 and 11 | Kept, and shortened to 4.8 s |
| Waiting out the turn after a closed connection | Recovery 2 and 4 s, but that burst failed three times as many | Kept |
| Backing off as a whole once all were asked | No worse after an outage, but during it a query calls each server again and again. On real processes the old client made 100 calls, and the new one 26 | Kept |
| A third call beside the second, for a new visitor | 854 ms among silent servers, against 553 | Kept |
| Holding that third call back when the first failed at once | With three dead at 87% of the rest's capacity, no recovery in 39 s, against 13 | Kept |
| The trial of a slow server | 264 ms among slow servers, against 222. With it, a visitor on a slow link opens two more connections once | Kept |
| The budget of hedges | Almost nothing for visitors. It is for clients that stay, such as the proxy | Kept, but no longer stored |
| A minute without hedges after one in vain; five minutes after an overload; a longer wait for the second server | Nothing | **Deleted** |
| Trying other servers until five had been timed | The network recovered at 0.7 of capacity, where it never had. A distant visitor opened 3 connections, not 5.5 | **Deleted** |

**The wrong guess** was that hedges feed the overload. They hardly matter. What mattered was the search for a quicker server, which turned every slow answer into a handshake, and retries by old queries,
which a server cannot tell from new ones until it has paid for the handshake.

Patience is now 200 ms, and 300 with a time reading. At the old 125 and 250, healthy servers caused hedges for new visitors, who take 254 ms with TLS.
It goes by the quickest answer ever seen and not by a mean, since with one server a mean could be raised little by little.

A call that finds its kept connection closed is repeated once on a new one, without blame. That needs the failure within the patience, or a liar could hold a write twice.

## What remains

- **Promise 5 makes an unanswered query try all 12 servers,** so goodput depends on what an unread connection costs. At no cost it is 1.00 at both loads. At 9% of an answer it is 0.10 and 0.00.
  Only a server can change that. Stopping after fewer would let three liars and a few crowded servers send a client away.
- **A query that every server has left unanswered fails,** even if the overload ends soon after. At 1.5 times capacity for 3 s that was 309 of 2,700. One more try at 8 s saved them all, and took recovery to 15-17 s.
- A visitor whose server falls silent needs its patience and then a new connection. To stay under 250 ms the patience would have to be 90 ms, which healthy servers miss.
- A browser shows neither how a connection failed nor how long connecting took. There a closed connection counts as a dead server, and is tried again about once a second.
- None of this was measured on separate machines.
