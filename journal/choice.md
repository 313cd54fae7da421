---
area: clients
summary: Stay with a server that is fast enough; when it is late ask others, within a budget
---

# Which server to ask, and when to ask another

**The rules below were replaced by [those of a later entry](2027-01-05-bound-each-requests-calls.md).**

The first client waited 500 ms for a server and then asked one more ([client.md](client.md)). With 3 bad servers of 12, a
new phone's first draw is bad one time in 4, its first two one time in 22, and its first three one time in 220. So the
slowest 1% meet two bad servers. Connecting and a time reading make an honest first answer take 200 ms, and the target is
500: there is room for two tries, and the phone needs three servers.

## The policies tried
They ran in the real sans-I/O core, in simulated time (`cargo test -p troth-client waits -- --nocapture`; the other
policies were small edits of `errand/tempo.rs`). 2,000 phones each ask 20 times, 2 s apart. The link takes 50 ms,
connecting 50 more, and a time reading 90. An honest server takes 0 to 20 ms, and one time in 200 another 100.

p99 of a new phone's first query, in ms, by the three bad servers (*measured* in that model; the target is 500):

| Policy | none | silent | lying | slow | refusing | mixed |
|---|--:|--:|--:|--:|--:|--:|
| 1. Another after 500 ms | 209 | 1,205 | 607 | 409 | 405 | 899 |
| 2. Another after twice the best pace known | 209 | 705 | 604 | 409 | 405 | 653 |
| 3. Always two at once, then as 2 | 208 | 454 | 402 | 400 | 302 | 388 |
| 4. As 2, but the second call is two calls | 209 | 457 | 412 | 408 | 308 | 452 |
| **5. As 4, within a budget** | 209 | 457 | 412 | 408 | 307 | 453 |

| Policy | Later queries: p99, worst of those | Calls a query: healthy | Overloaded, first query | Overloaded, later |
|---|--:|--:|--:|--:|
| 1 | 252 | 1.00 | 1.99 | 1.55 |
| 2 | 166 | 1.01 | 3.35 | 1.45 |
| 3 | 106 | 2.00 | 4.12 | 2.44 |
| 4 | 167 | 1.01 | 4.37 | 1.44 |
| **5** | 167 | 1.01 | 3.00 | 1.21 |

"Mixed" is one silent, one lying and one refusing. "Overloaded" is every server 300 to 700 ms late and refusing nothing.
Policy 3 halves the queries for each core, so it was never a candidate.

Two wrong guesses:
- **No doubling after "busy",** to spare an overloaded network. One refusing server beside a silent one then cost 541 ms.
- **Doubling for every phone.** One hiccup emptied the budget, and a phone whose server fell silent just afterwards
  waited a whole turn: the p99 of the one query that meets the failure was 1,713 ms. Only writes, and phones with no open
  connection, double now. That p99 is 452 ms, and it happens to a phone once.

## The rules
- **Pace** is a running mean of a server's short answers, less connecting and the time reading. A phone stays with a
  server whose pace is under 100 ms or within a quarter of the best. Otherwise it tries strangers, until it has timed
  over a third of the servers. Seeking the very fastest would crowd it.
- **Patience** is twice the best pace known, at least 125 ms; a fifth more to connect, and 100 ms for a reading. It was 100 until
  that proved too near the waits at the peak. A connected phone gives its second server four times as long. Going
  by the server's own pace would let it slow down little by little.
- **The budget** is two spare calls, and one more for every ten answers or ten seconds. A call after a lie or a failure
  is free, and so is one after a [whole turn](overload.md), so the budget never keeps a phone from the one honest server.
- **A long reply is not late while it arrives,** at 4 KB or more for each spell of patience, for up to half the timeout.
  A query for at most 200 rows, or for totals, earns no such time: otherwise junk sent at full speed would hold it.
- No reply may take over 8 MiB or 15 s. A server that failed is asked last for 10 s, and a liar for 10 minutes.
- All this is kept in the home, in a file that is overwritten without a sync. It is advice, and losing it costs only time.

## Throttled phones
`troth bench --phones N` runs `troth sql` processes, each behind a relay of its own. A control group's quota needs root
and does not slow a request shorter than the quota, so a phone is stopped for 3 ms in every 4 instead, and `ulimit -d`
caps its memory. The relay adds 50 ms, shares 10 Mbit/s among the phone's connections, and charges a round trip for
connecting. It has no slow start, loss or TLS.

Waits in ms as p50 / p99, for all classes but `whole`, on a quiet machine of 32 cores (*measured*, one run of each):

    troth bench --rows 1000000 --queries-per-s 5000 --rows-per-s 500 --seconds 40 --phones 64 --liar 0=silent,4=silent,8=silent

| Bad servers of 12 | New | Returning, must connect | Open connection | Writes of the load, p99 |
|---|--:|--:|--:|--:|
| *Target for p99: none bad; three bad* | *500* | *500* | *150; 250* | *1,000; 4,000* |
| none | 131 / 189 | 131 / 161 | 70 / 116 | 375 |
| 3 killed | 135 / 206 | 131 / 163 | 70 / 105 | 331 |
| 3 silent | 133 / 499 | 130 / 183 | 69 / 111 | 1,469 |
| 3 slow by 200 ms | 132 / 347 | 130 / 215 | 69 / 191 | 510 |
| omitting, altering, answering another query | 132 / 305 | 129 / 198 | 68 / 138 | 322 |
| trickling, refusing, swallowing | 130 / 394 | 128 / 163 | 68 / 113 | 1,157 |
| 3 killed and silent from mid-run | 129 / 394 | 129 / 160 | 68 / 116 | 1,456 |
| 3 endless (100 queries a second) | 126 / 425 | 125 / 148 | 69 / 123 | 326 |

At `2e36715`, for 30 s, the first and third rows were 122 / 148, 123 / 194, 66 / 100 and 132 / 402, 127 / 157, 68 / 108.

No request failed, and none of the load's 1,000 or so compared answers in each run was wrong. Read the figures with care:
- A run has about 740 new phones, so their p99 is the eighth slowest. With silent servers most of those who meet one wait
  about 400 ms, and the 499 meets its target by chance. A shorter run on a busy machine gave 414.
- The servers share one machine. 80 ms apart, they would add that much to each time reading, and so to the first two
  columns: about 480 ms for a new phone that meets a silent server (*computed*). There is little to spare.
- The load is a tenth of the peak.

## What remains
- **A budget for each phone cannot protect servers from a crowd of new phones.** If every server queues for half a
  second, each new phone sends three requests. [overload.md](overload.md) has the mend.
- A liar can hold a query with no `LIMIT` for half its timeout, by sending junk steadily. Among endless liars the slowest
  `whole` took 7 s, the time of 8 MiB on the link, against 0.24 s with none.
- The one new phone in 220 that draws all three silent servers has no spare call left, and waits 1.9 s.
- Each call under way may hold 8 MiB. Three liars fit in a phone's 64 MiB; eleven that act together do not.
