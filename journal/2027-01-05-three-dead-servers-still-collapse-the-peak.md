---
area: runs
summary: Not fixed; hedged requests and retries fill the network with new connections. Twelve runs, the mechanism, and what to try next
---

# Three dead servers still collapse the peak

**This entry records a failure that is not fixed.** With TLS and real visitors, twelve healthy servers carry the peak with no failure. When three are killed, the rest fall into a congestive
collapse that lasts for as long as the load does, even after the three are back. No compared answer was wrong in any run.

## The setting

Twelve virtual servers stood in three sites 80 ms apart, with 45M rows, random ids and memory capped at 2,925 MB. Each had 4 cores, and 2 more for the network's tunnel.
The load was `troth bench --visits` with TLS, from 11 to 22 machines of 8 cores, 50 ms away. Three properties of these machines matter:

- **The tunnel has one thread on each machine,** and every packet goes through it, those between validators too. It was about 75% busy at the healthy peak.
- **The hosts were shared.** We replaced the machines that lost most time to their hosts, but that moved around. In most runs one or two servers lost a core or more.
- A load machine gives out at about 4,500 queries a second, sooner if it loses time too. With 11 of them, a collapse began on the load's side.

## The runs

Each is one run of 50,000 queries and 5,000 rows a second, unless it says otherwise. The last column is the last 20 s or more with three dead.

| Client and server | Load machines | With three dead |
|---|--:|---|
| An earlier client, which asks every server within 6.4 s | 12 | 48,500 answered a second, at 1.8 calls each, with a median of 109 ms. The failures were for want of the load's sockets |
| The same without hedged requests | 11 | **All answered, and none failed.** The p99 was 466 ms on open connections and 1,843 on new ones |
| Today's client, which asks every server within 4.8 s | 11 | 30,200 a second |
| The same | 22 | 3,800 a second |
| A new connection is hedged after 400 ms, not 300 | 22 | 3,100 a second |
| Hedged after 340 ms, once and not twice, and every server is asked only over the whole timeout | 22 | 4,600 a second |
| Hedged after 450 or 500 ms, and a second time 500 ms later | 22 | 3,400 a second |
| Today's client; execution returns to its usual priority [after a slow block](2027-01-05-queries-come-before-execution.md) | 22 | 3,600 a second, but the collapse came about 10 s later |
| The same with execution never at a low priority | 22 | 3,000 a second |
| **40,000 queries a second,** for 110 s | 22 | **All answered, and none failed.** The p99 was 257 ms and 590 |
| The same for 10 minutes, while two survivors each lost over a core | 22 | It worsened for 70 s, fell to under 3,000 a second, and answered 5,400 with all twelve back |
| **30,000 queries a second,** for 225 s | 22 | **All answered, and none failed.** The p99 was 170 ms and 545, which meets the targets |

Two more runs with later hedges collapsed too, and are left out because their records are incomplete. The first two rows differ from the rest in the load machines and in the hour too, so they do not show that the earlier client is better.

## What happens

1. A quarter of the visitors and writers connect again at once, so handshakes double for a few seconds. The chain stalls for about 2 s, until it skips the dead leaders.
2. No site has four servers any more, so a time reading needs another site. A new visitor's answer then takes 245 ms on idle servers, and is hedged at 300.
3. A little queueing therefore makes most new visitors hedge, twice. Each hedge is a new connection, which costs about 12 packets, where a query on an open connection costs 3.
   Writes that pass 2 s do the same.
4. The tunnels fill. A server cannot see that: its own queue is short, and half of its cores are idle.
5. Queries that have waited 2.4 s try every server, as promise 5 requires. There are then over 200,000 calls a second for 50,000 queries, and even a dead server's tunnel is 70% busy refusing them.
6. The validators' own messages now wait in the same tunnels, so headers grow older than clients accept.

A real network card would not be filled by these packets, and the server's queue would then decide. We have not been able to test that.

## What we got wrong

- **The model of a crowd passed, and so did four real servers with throttled threads.** In both, a connection that the server ignores is nearly free. The model did say that it collapses if such a connection costs 9% of an answer,
  and here it costs a sixth or more (*computed* from packets).
- We took the load machines for the whole cause, because the collapse began on the busiest of them. Twice as many made it deeper: their limit on sockets had been holding the clients back.
- We expected later hedges to avoid it. They delay it by a few seconds. None of those settings could have been kept anyway, since each misses the 600 ms for a new visitor among silent servers.

## What to try next

None of this is built.

1. **Let a busy server refuse a hedge before its handshake.** Hedged requests would go to a second port, which a server closes while it is busy. That costs 2 packets, and a browser can do it too.
2. **Let a query stop trying further servers** once f + 1 are known to be alive and busy, and retry only those, slowly. One of them is honest, so promise 5 would hold.
3. **Start the time reading during the handshake,** which would give a new visitor 50 ms more before its hedge.
4. **Send fewer packets.** A visit of five queries takes about 27, of which about 8 are bare acknowledgements and farewells that could go. Time readings take a tenth of all packets.
5. Put a cost for each packet into the model first, so that it collapses as these runs do.
