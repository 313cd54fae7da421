---
area: clients
summary: A client that hedges at once, and backs off when more than f servers refuse
---

# Quick failover, and backing off from an overload

This design was at first kept out of the product, in the commits a40affe to e7e10f7. It came in together with [the pause of the port](2027-01-08-pause-the-port.md),
which explains the collapses below, and says what changed in the client since.

## The problem

A client could not tell a silent server from an overloaded one, because an overloaded server let requests wait. So a new client sent no hedged requests,
and three silent servers cost it 10.3 s at p99. Even so, in the model of a crowd at 0.6 of the capacity, queries timed out for 3 to 6 minutes after an overload.
Most calls came late in a query's life, so most handshakes went to visitors who then left.

## The decision

An overloaded server now refuses at once. Silence therefore means a bad server, and refusals from more than f servers mean an overload. That needs no beacon and no stated capacity.
One budget of two hedges, which starts full, replaces earned hedges, the free hedges after a lie and the separate allowance for long answers. One table replaces the count of quick retries.

Two older mechanisms remain. A late server is still raced once a minute, though those calls now come from the budget. Probes of a long reply keep their own bound of f, since three liars need three of them.
Writes no longer hedge ahead of their schedule.

All figures are *measured* in the client's models, unless they name real servers.

| A new client's p99, in ms | Before | After |
|---|--:|--:|
| Three dead | | 354 |
| Three silent | over 10,000 | 554 to 558 |
| Three lying | | 555 |
| Three slow by 200 ms | | 459 |

On twelve real servers of the first release, on loopback and with three paused, 300 runs of `troth sql` with new homes had a p99 of 332 ms, and the slowest took 1.82 s. The released client's p99 was 10.02 s. None failed.
In Chromium, 200 new clients had a p99 of 333 ms.

## How to back off

This was the first design. The review below replaced it.

The model's servers reset a connection that has waited 50 ms, at 0.02 of an answer's cost, which is what two ignored attempts cost before. A proxy's reset costs 0.03.
Goodput is a share of the capacity. Each row is one run.

| A query that all servers refuse makes | Goodput at 1.5 times the capacity; at 3; at 3 behind a proxy | Seconds until waits are normal, after 1.5; after 3 |
|---|---|---|
| 14 calls in 20 s, with every reset at 0.03 | 0.74; 0.20 | 20 |
| 12 calls in 20 s, with pauses that grow by half | 0.79; 0.58; 0.42 | 21; 28 |
| 12 calls in 20 s, with pauses that double | 0.79; 0.57; 0.39 | 17; 26 |
| 12 calls in 8 s, with pauses that double | 0.82; 0.59 | 7; 9 |
| 12 calls in 8 s, with pauses that grow by half | 0.83; 0.59; 0.41 | 8; 9 |
| **The same, and a reset puts off the third call by 40 ms** | **0.84; 0.60; 0.41** | **8; 10** |

A server cannot tell an old query's connection from a new one's, so an overload lasts as long as refused queries go on calling. We chose to stop after 8 s. The price is that a query
which all but f servers have refused times out, although a later call might have succeeded. Every server is still asked, and f liars cannot cause that stop.
A browser cannot tell a reset from being offline, so it goes on calling, and a crowd of browsers should recover as the second row does (*not run*). The constants were tuned on these same scenarios.

## Long answers on a slow link

The new schedule alone did not end the timeouts at 256 kbit/s among three liars and eight silent servers. A trace showed two other causes. The time spent on silent servers was excused only once the link was known to be slow,
and a liar's tiny page could win the very request that had found that out, so that it was forgotten. With both mended, all 100 seeds finish. Liars that alone are in reach can in return draw out a long answer by 9 s for each address, on any link.

## Tests whose limits changed

Some tests described the old design, and no design that asks three servers within 600 ms can pass them. Each old limit stays as an expected failure.

- A reply that takes 1 s now costs a new client 3 calls, where it cost 1. The bound of 1.5 calls holds for a delay of 300 ms, which covers a server's longest queue.
- A query among twelve silent servers makes 16 calls, where it made 14. Four servers are asked in the first 4 s, and each must be asked again in case the client's own link was down.
- Hedges are no longer earned by answers alone.
- Three slow servers cost 1.26 calls for each query, so that bound is 1.3 where it was 1.2. The bound on waits in that test fell from 10.6 s to 600 ms.

## Real servers still collapse

`scripts/overload kill --cores 0.32 --rate 2800` was run once with each client, against a test build of servers that refuse quickly, on a busy machine. Both stayed collapsed, at 480 and 641 answers a second.
The old client bore that load until three servers were killed, and **this one collapsed before that.** Its load generator was a slower build, so the comparison is not exact.
In both, about 1,000 attempts to connect a second used up a server's 0.32 cores. So a refusal there costs far more than the model assumes.
A third run without hedges collapsed just the same. So the likely cause is that a refusal, even on an open connection, sends the client on to new connections at once.

## An independent review

It compared optimised clients against the same optimised servers, which reset most refused connections on arrival. The command was `scripts/overload --cores 0.32 --seed 1`, with `--seconds 10` for `double`.
**Each cell is one run,** on a crowded machine. The figures are answers a second during the fault and after it.

| Client | `kill --rate 3800` | `double --rate 2500` | `double --rate 3200` |
|---|---|---|---|
| The old one | 3,734; 3,853. Waits stayed long, and 17 requests failed after the settling | Passed | 4,395; 4,038. Stayed collapsed, and 1,825 failed |
| 12 calls in 8 s, then two more | 2,944; 1,603. Collapsed, and 20,016 failed | | |
| Hedges, and the old pace after refusals | 3,614; 1,943. Collapsed, and 7,768 failed | Passed | 5,486; 3,662. Passed, and none failed |
| The same binary and seed again | 3,770; 3,823. Passed, and none failed | | |

- **The quick backoff was wrong.** It made up to 24,000 calls a second with three dead, where the old client made 6,400. The old pace is back: three calls at once, and then the schedule for silence. Two tests have their old limits again.
- **The stop after 8 s broke promise 5.** If nine servers reset, an honest one that was restarting during its one call was never asked again. The stop is gone. Once more than f servers are busy, second calls go first to those that were not.
- **Repeating a 429 at once on its open connection** was in both new clients above, and is in the commit "Keep a slow pace after refusals, and never give up a refused query". It makes a fourth early call, which a test forbids. Its gain was never measured alone, so it was removed. The client without it has not been run on real servers.
- **The models may overlap the reading with the proof.** The nonce travels with the query, and `Api::dated` starts the reading before it awaits the proof.

**The result of `kill` is not explained.** The same client collapsed once and passed once. In both collapses of a new client the load ended up 8 s late, which by itself wastes handshakes. In the second, writes were already slow before the fault.
So the cause may be the hedges or the machine.

## Three alternating runs

The old client (00cb746) and the new one (e7e10f7) then ran in turn, each with its own servers, on an AMD EPYC virtual machine with 32 cores. Each scenario had 8 cores, a new seed and `--cores 0.32`.
The figures are answers a second before, during and after the fault. The host disturbed two runs, as the time for which the cores waited shows. None of 14,894 compared answers was wrong.

| Client | Cores waited, s | `kill --rate 3800` | `kill --rate 5000` | `double --rate 3800 --seconds 10` |
|---|--:|---|---|---|
| Old | 8.0 | 3,806; 3,803; 3,803. Passed | 4,997; 4,349; 1,640. Collapsed | 3,797; 3,126; 751. Collapsed |
| New | 175.8 | 3,832; 3,551; 1,649. Collapsed | 4,258; 1,551; 903. Collapsed | 3,846; 1,338; 178. Collapsed |
| Old | 55.3 | 3,754; 3,796; 3,814. Too slow, but recovered | 4,214; 1,992; 1,604. Collapsed | 3,780; 1,988; 510. Collapsed |
| New | 0.5 | 3,761; 3,796; 3,808. Passed | 4,997; 4,987; 5,014. Passed | 3,737; 4,953; 5,104. Recovered, but 185 requests failed |
| Old | 7.1 | 3,819; 3,803; 3,812. Passed | 4,935; 4,792; 4,398. 61 requests failed | 3,815; 4,095; 947. Collapsed |
| New | 2.6 | 3,812; 3,782; 3,793. Passed | 4,996; 4,625; 3,044. Collapsed | 3,811; 4,576; 2,427. Collapsed |

This does not decide between the clients, and neither ends an overload reliably. In every deep collapse the load generator also fell seconds behind, which wastes handshakes by itself.
The next comparison should give the load more cores, and have `--bench=--no-hedging` as a third arm.

## What still fails

- In the model, waits take longer than 10 s to become normal after an overload, since a refused query calls until its timeout.
- After an outage of all servers, waits are normal after 30 s, and the tests ask for 13, 15 and 20.
- A query that no server answers takes more than seven packets, as it must if it is to try all twelve.
- An honest server that needs 9 s is asked too late behind eleven liars that send endless replies.
- Among three slow servers, the p99 of later queries is 318 ms, and the target is 250.
