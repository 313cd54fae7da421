---
area: clients
summary: A small answer ends at its timeout, stamps stop proving a stall that is over, and which old limits no client can meet
---

# Five faults of time in the client

[The check of 0.2.0](2027-01-08-the-check-of-the-promises-of-0.2.0.md) left four faults that cost a client time or a request, and a later scenario found a fifth. No older test was changed. The first download grew by 651 bytes.
All runs on real servers shared a machine with a load average of about 200, and each was made once.

## Liars drew out a small answer

One true page excused all the time before it. That free time exists so that liars cannot use up the timeout before an honest server is asked. It now ends once every server has had a turn, unless the answer has shown itself to be long.
In six scripted cases among three liars, a timeout of 12 s took 15.0 to 18.5 s before, and takes 12.0 s now. `subscriptions` held on seed 967635.

| A rule that failed | Why |
|---|---|
| One more turn after each server's first page | At 256 kbit/s, liars' tiny pages cut off the only honest server's reply, and the answer timed out |
| The same, and more time once 16 KiB of a reply have arrived | Twelve calls shared the link, so that much never arrived |
| Two more turns while the byte budget counts a server as untried | A server that loses a race after 1.3 s counts as tried there, and one that was called after the winner never does. Liars still reached 17.7 s |

Liars that alone are in reach can still imitate a long answer or a slow link.

## A true proof of a stall that was over

Honest servers stopped *sending* the proof once a quorum was back, but went on *signing* its stamps.

| Option | Verdict |
|---|---|
| The client waits for the proof from f + 1 servers | Not built. It takes four handshakes for each visitor in a stall, which is the load that the proof is there to remove |
| A flag in the stamp | Not built. The wire is frozen |
| **A validator signs an age of at most 9,999 ms while it finds a quorum** | Chosen. It adds no message, and protects clients of 0.2.0 too |

In a simulation, a second after the quorum's return, a liar could collect stamps of 13.6 s, and now gets under 10 s. An independent review noted that a crowd keeps the proof alive for 5 s, and that relayed links do not count. Both are in the limits. `stalled-chain` still held on seed 222775.

## An import gave up at 256 kbit/s

An import's batches share the link, so their receipts come blocks apart, and the later ones are refused as overtaken or unlinked. The client then uploaded the whole batch to a further server, and that receipt came too late in turn.
The client now checks the refused receipt, and then asks only for the receipt, which takes under 500 bytes in place of 60 KB in the test.

The cause was found by reading, and fits the error's text. The timeout itself was not reproduced: on seed 321650, the import took 102 s with 0.2.0 and 107 s now, with the import's own later changes.

## 641 ms beside three paused servers

The guess that a paused server's connection counted as open was wrong. The scenario's query has no `LIMIT`, and such a query never sent two hedges together, since two long replies would halve the link.
It now does if no byte has arrived, with 50 ms between them. Without that lead, a near server's prompt answer cost a third call.

| `failover`, seed 782735; p99 in ms | Three paused | Three dead |
|---|--:|--:|
| Now, on the crowded cores | 407 | **16,557** |
| Now, on four cores of its own | 368 | 62 |

The first run broke promise 79. Its servers took 44 s to come back where they took 5 in the second, so they were probably starved. No request of a client that reached all servers failed in either, and the clients with one honest server kept promise 10.

**Chromium still misses the target.** Twelve validators stood in three simulated sites 80 ms apart, 50 ms from the browser, all on four cores. Unlike in `measure/new-clients.ts`, pages were opened before any was timed.

| New clients, in ms | Count | Median | Second slowest | Slowest |
|---|--:|--:|--:|--:|
| Three paused | 120 | 294 | 631 | 653 |
| Three lying | 108 | 250 | 493 | 825 |
| Three lying, with the client of 0.2.0 | 108 | 218 | 365 | 373 |

After a slow lie, the second and third calls now leave together. That saves 50 ms behind two liars in a scripted test. These samples are too small and too noisy to show it, and the newer client's was the slower.

Behind a silent server, Chromium's own timings give 25 ms before the first `fetch`, 300 until the hedge, 106 to connect, 138 for the reply and its reading, and 25 to check and store it. That is 594 ms at the median.
A browser cannot [send its nonce in the TLS hello](2027-01-08-a-nonce-in-the-hello.md). A hedge 35 ms sooner would about meet the target, but an honest reply takes up to 265 ms, and a browser cannot tell a full link. So that was not built.

## A new table was called unknown

A client fetched the schema for only 5 s, so that a typo is reported soon on a device that is offline. Behind three faulty leaders, a strict read takes that long. It now goes on until its timeout, unless no server could be connected to.
The proxy and imports still stop after 5 s.

## The old limits that no client can meet

None of the nine [expected failures](2027-01-08-the-models-old-limits.md) passes by these changes. A new client draws one silent server with a chance of 25%, and two with 4.5%.
So for a p99 of 600 ms, at least 96% of the clients that hear nothing must have made a second call by then, and 78% a third.

| Old limit | What it contradicts |
|---|---|
| Under 1.5 calls if replies take 1 s | Nothing has arrived by 600 ms, so the target forces 2.74 calls. A note of the load that rides on the reply comes too late |
| No hedge in a client's first ten queries | The same |
| 14 calls among servers that ignore connections | Three calls are lost if the client's link is down for 4 s, and another test demands that each is repeated. That makes 15 |
| Seven calls for a query that nobody answers | One honest server among twelve must be enough |
| 250 ms for later queries from 2 s after three servers die | Over 1% of them still meet their dead server. Its refusal takes 50 ms, and a new connection 240. Only a spare connection would do, at twice the handshakes |
| 1.2 calls among three slow servers | Nothing. It takes 1.26, and passes if a doubted server is left out of its race. That saves the cheapest call, and makes a query wait for a handshake after every late answer |

The four limits on recovery depend on a query's fifth and later calls, which these changes leave alone.
