---
area: overload
summary: Proofs go before a distant time reading, the larger first window ships with BBR, and a beat of 5 ms cost too much; a query's CPU has a flat profile
---
# The wait at the network's floor

## The problem
In four sites of three, every time reading crosses to another site. The floor is then 130 ms on an open connection and 230 for a browser's new one, and the targets are 165 and 275. With Linux's defaults the p99 was 200 and 308.

All figures are from a quiet machine of 32 cores, with three runs of each build in turn. Waits are the p99 in ms, from `scripts/sites` with all servers healthy.

| Four sites of three | Open | New |
|---|---|---|
| CUBIC | 200, 199, 200 | 308, 309, 305 |
| BBR and 40 packets alone | 157, 158, 158 | 263, 262, 264 |
| Split replies alone | 146, 146, 146 | 255, 254, 254 |
| Both | 146, 146, 146 | 255, 254, 255 |

We had expected 17 ms from sending the proofs first. It also hides the round trip of slow start, so across sites the window adds nothing. The window still counts where readings are near: three sites of four had 74 to 77 and 183 to 185 with it.

## Split replies
An earlier entry rejected them for a second write on every query. So a reply is split only if it has 8 to 64 KiB, its reading has taken 15 ms, and a core is spare.
A client asks by `Accept`, since old servers ignore that, and a browser sends it without a preflight. The client joins the parts before it judges them, so nothing that it accepts has changed.

## The window
It doubled CUBIC's p99 on poor links, and did no harm with BBR's pacing. So `tune-tcp` sets both or neither. We did not repeat the runs on poor links.

## The beat
Four servers took 16,667 queries and 5,000 rows a second for 5 s, on loopback.

| Beat of a busy server | p50 | p99 | The servers' CPU, s |
|---|---|---|---|
| 20 ms | 19, 19, 19 | 34, 35, 34 | 27.0, 28.1, 27.9 |
| 5 ms, with the writers' new health checks | 9, 9, 9 | 24, 23, 25 | 32.1, 33.4, 33.8 |

That is 0.27 of a core for each server, where we had computed 0.18, and twelve servers ask more peers. The targets need less, so a server with a spare core now keeps the usual beat of 10 ms. **That was not measured.** By the number of batches, it should save two thirds of the wait for a third of the cost.
The commit "Collect nonces for 5 ms while a core is spare" has the other design.

## Stamps from a second site
We did not build them. They would take a native client's open connection from 146 ms towards 80, but a browser would have to double its requests, and browsers set the p99. They would also need readings with several roots in the verifier.

## A query's CPU
With 8M rows, a cap of 1,100 MB and real visitors, a query took 207, 216 and 212 µs before these changes, and 215, 218 and 231 with the beat of 5 ms. **The target of 170 is missed, and we found no change that would reach it.**
In a profile on a crowded machine, the serving threads had 92% of the time, and a third of theirs was in the kernel. No function had over 3.5%: copying had that, allocation 4%, the key exchange 3%, and loading and hashing segments about 8% together.

Among twelve servers of a quarter core at 3,300 queries a second, serving had only 33% of the time. Consensus, time readings and the writes had 63%.
So at that scale even free queries would raise the capacity only by half, and three times the old capacity has to come from cheaper writes and votes. We did not measure the capacity again.
