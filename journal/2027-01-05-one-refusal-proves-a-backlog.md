---
area: overload
summary: Validators sign which members they refuse, so a refused write takes one call; no note ends a query
---

# One refusal proves a backlog

## The problem

In a collapse a write took 4 to 8 calls. A refused write went to seven servers, since a note about writes did not say whose they were, and a late one went to all.
Notes about queries had a worse fault. In an independent review three liars crowded six servers, collected their notes, and sent 20 of 60 new clients away while three servers were idle.

## The options

To bear three liars within 4 s, a write must reach three servers by about 3 s. At three times the capacity two thirds of the writes must fail. So without evidence the mean is over 2.3 calls,
and 8 if each must reach every server (*computed*). No schedule can do better, and a budget cannot either, since a writer may have no history.

| Evidence | Verdict |
|---|---|
| 2f + 1 servers each refuse | Seven calls |
| Peers sign that they hold the transaction | It says nothing of refused writes, and a liar can still keep the receipt back |
| The header or the time reading says that writes are slow | One member's flood would let liars hold every other member's writes |
| Notes name the signing keys | A member may have a thousand keys |
| **Notes name the members, and the refusal proves whose key it is** | Chosen. [docs/protocol.md](../docs/protocol.md#backlog-notes) has the rule |

A server that already holds a late write shows the same proof to a hedged request, and the client then keeps waiting for its first server. Notes about queries are deleted: nothing ends a query early.
The review's attack is `backlog: no_refusal_ends_a_query`, in which even eleven refusals with good notes do not.

With three liars a write's p99 is 3.1 s if they swallow it, and less if they refuse, close or claim to be behind (`asking: three_liars_cannot_hold`; simulated, with 700 ms for an honest receipt).

## Figures

Twelve real servers and `troth bench` shared one machine, with `block_bytes` cut so that the chain carried about 1,000 rows a second. One run each (*measured*).

| Stage | Rows a second | Calls for a write | Failed |
|---|--:|--:|--:|
| 1.5 times capacity, 30 s | 996 | **1.31** | 30% |
| 3 times, 30 s | 978 | **1.33** | 66% |
| Back at 0.6: the first 10 s; the next 15 | 865; 595 | 1.68; 1.00 | 8%; none, with a p99 of 347 ms |
| All killed for 30 s at 0.6, and started again: the first 10 s | 745 | **15** | 31% |
| The next 10 s; the next 20 | 689; 609 | 1.04; 1.00 | **3%**; none |

Calls are counted when they are made, so the 15 include those of older writes to servers that were not up yet. With a capacity of 165 rows a second, `a1a0b63` took 3.7 calls at 1.5 times and 7.4 at 3 times.
An earlier run of the new code at 2.5 times, while the machine was so busy that the load ran 5 s late, took 1.9.

**Small blocks are the kind case,** since they execute quickly. Where execution is the limit, even a member without a backlog waits for seconds, and no note covers that.
A write that takes 2.4 s has gone to three servers, and one that takes 4.8 s to four. That was not measured under load. A client with no time reading can check no proof, and asks every server.

## When to refuse

Ordering first suggested a simpler rule than `pending/backlog.rs`: refuse a member whose oldest write has waited 4 s. It admits too much before it closes, and those writes expire.
In that file's model, with a life of 15 s (*computed*):

| Rule | Refused after a stall of 2 s | Expired, at 1.5 and 3 times capacity | Longest queue at 3 times |
|---|--:|--:|--:|
| **Setbacks, as before** | 0 | 0; 17,935 | 32,956 |
| The oldest has waited 4 s | 2,337 | 9,235; 82,901 | 62,456 |

So the rule stays.
