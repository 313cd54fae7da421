---
area: consensus
summary: Both designs of consensus on separate machines, and the commit of the one that lost
---

# Ordering first won on twelve machines

## The question

[Ordering first](2027-01-05-order-first.md) carried more writes in the simulation, but the simulation has no queries. The chain now runs at the pace of
the ninth machine, so three servers may fall behind and leave their queries to the others. We had agreed to keep the earlier design if it gave the better
query p99 and carried as many rows.

**The design that lost is commit `a431065`.** The winner was measured at `e72d6ca`, which differs from it in nothing else. Both had the overload
handling of that time, which refused queries, and no TLS.

## The setting

Twelve virtual servers of 4 cores stood in three sites 80 ms apart, with 16M rows and no cap on memory. The load came from eight machines 50 ms away.
The two designs ran in turn on the same machines, **once for each row below**. The machines were not quiet: their hosts took up to a core from some servers,
and in most runs one or two load machines were short of CPU and reported it. So differences of a few per cent mean nothing. No compared answer was wrong.

## Rows a second, beside 20,000 queries a second

Each step lasted 20 s. A cell gives the rows written each second, the share of writes that failed, and the write p99 in seconds.

| Offered | Executing first | Ordering first | Executing first, 3 dead | Ordering first, 3 dead |
|--:|---|---|---|---|
| 5,000 | 4,997; 0%; 0.9 | 4,966; 0%; 0.9 | 4,842; 0%; 5.5 | 4,991; 0%; 5.6 |
| 7,500 | 6,215; 0.4%; 9.6 | 7,438; 0%; 1.6 | 4,897; 5% | 7,564; 0%; 2.0 |
| 10,000 | 4,606; 42% | **9,764; 0%; 1.5** | 5,307; 43% | **7,897; under 0.1%; 11** |
| 12,500 | 4,496; 62% | 8,681; 2% | 4,563; 71% | 7,681; 10% |
| 15,000 | 4,600; 69% | 9,617; 24% | 3,959; 74% | 7,766; 49% |

With under 1% failed, the most rows a second were 6,200 against 9,800, and with 3 dead 4,800 against 7,900. Beyond its limit the earlier design wrote
*less* than at 5,000, because rounds were lost with their execution. The three servers were killed just as the load began, which explains the 5.5 s of both designs.

On 12 servers of 8 cores, with 1,000 queries a second, ordering first wrote **24,773 of 25,000 rows a second for 30 s with no failure**, and a write p99 of 1.3 s.
At 20,000 the p99 was 0.99 s. Offered 30,000 it wrote 20,815. An earlier run of the other design, on other machines, reached 23,319.

## Queries

| Query p99 in ms, or the share that failed | Executing first | Ordering first |
|---|--:|--:|
| 20,000 queries and 5,000 rows a second | **115** | 374 |
| With 7,500 rows | 395 | **166** |
| With 10,000 rows | 4,088 | **132** |
| With 12,500 rows | **1.6% failed** | 7.9% failed |
| With 7,500 rows and 3 dead | 5,120 | **1,012** |
| The peak of 50,000 and 5,000 | **3.4% failed** | 5.5% failed |
| The peak with 3 killed | 19.8% failed, and 13.5% of writes | **6.4% failed, and no write** |

Neither design carried the peak, because the overload handling turned each hiccup into refusals. The feared cost is real: at 12,500 rows ordering first
spends the cores on twice as many rows, leaves three servers behind, and fails more queries. At the healthy peak the difference is within the noise.

## The age of each server's header

These are the worst of the samples taken every 5 s, in seconds, for servers 0 to 11. Servers 2, 4 and 6 had the slowest machines.

| Load | Design | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| The peak | executing first | 1.4 | 1.4 | 1.4 | 1.5 | 2.0 | 1.4 | 1.5 | 1.4 | 1.5 | 1.4 | 1.4 | 1.5 |
| | ordering first | 1.0 | 1.0 | 1.9 | 0.9 | 2.0 | 0.9 | 1.9 | 1.0 | 0.9 | 0.9 | 1.0 | 0.9 |
| The peak, 3 killed | executing first | 1.7 | | 1.8 | 1.7 | 1.7 | 1.7 | | 1.7 | 1.7 | 1.7 | 1.7 | |
| | ordering first | 0.8 | | 0.8 | 0.8 | 1.2 | 0.8 | | 0.8 | 1.1 | 0.8 | 0.8 | |
| 12,500 and 15,000 rows | executing first | 3.2 | 3.3 | 3.3 | 3.2 | 3.3 | 3.2 | 3.3 | 3.2 | 3.2 | 3.2 | 3.2 | 3.2 |
| | ordering first | 1.8 | 2.6 | **5.1** | 2.2 | **5.1** | 2.2 | **5.1** | 2.2 | 2.2 | 2.5 | 2.2 | 2.3 |

At 25,000 rows a second on 8 cores, ten servers' headers were under 0.8 s old when sampled, one was 1.0 s old, and the slowest was 3.9 s and still falling behind.

## The decision

The earlier design does not carry as many rows, so ordering first stays. It carries 1.6 times as many, and it degrades with 3 dead where the other collapses.
Its price is that [one member who saturates the chain](../docs/guarantees.md#5-requests-finish) can leave the three slowest servers too far behind to answer.

## What we got wrong

- We expected queries to be the weak point of ordering first at the peak. They were the weak point of both, for a reason that neither design touches.
- Three runs were lost to the scripts, and one more had only seven eighths of its load. That one showed no failed request and a query p99 of 185 ms with 3 killed
  (400 on one slow load machine). It is left out above, because it was not the peak.
