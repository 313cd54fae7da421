---
area: consensus
summary: What a unit of work takes; each member's share of the queue and the block; a flood
---

# Fair shares: of the queue, of each block, and of signature checks

**Decision.** Validity bounds only a transaction (600,000 units of work) and a block (2,000,000). Shares are each leader's
own policy: a member may keep up 600,000 units a block, hold as much of the queue as is left free, and send in 4 MiB a second.
A phone's signature is checked by itself, before it joins any queue.

All times are from a quiet machine of 32 cores. Each is one run, unless it says otherwise.

## What a unit takes

The charges have since changed, and a search has replaced this list: see [2027-01-05-work-units-bound-time.md](2027-01-05-work-units-bound-time.md).

An example program executed 25 kinds of block on 1M rows: on one core, hashing included, best of three.

| Block | First guess (busy machine) | Charged by shape | The same, with a cache of 1 MiB |
|---|--:|--:|--:|
| 1,000 ordinary writes | 302 ns | 218 ns | 590 ns |
| 5,000 rows in one INSERT (496,000 units) | 339 | 184 | 355 |
| UPDATE of scattered rows | 467 | **291** | 538 |
| Rows by id | 581 | 238 | 1,173 |
| Full scan; with 1,000 terms; LIKE on long rows | 151; 119; 194 | 134; 165; 176 | 316; 157; 153 |
| Insert, then scan, again and again | 517 | 151 | 210 |
| 31 indexes of 100 columns | **1,543** | 148 | 397 |
| 100 summarised columns, scanned | 462 | 95 | 352 |
| 200 CHECKs | 162 | 115 | 113 |
| 20,000 conflict checks | 23 | 30 | 32 |
| A path of 4,000 nodes, redone | **3,471** | 277 | 158 |
| The same path, followed | 202 | 200 | **32,296** |

The first guess charged every row alike, so one transaction could run for 1.8 s. Now a change costs by the width of its table,
a visit by the width of its summary, and a search pays for the one path whose summaries it has to redo. The worst
transaction then took 181 ms (329 ms in a second, noisier run). CHECKs have no charge of their own; 200 of them did not need one.
Rows that a scan opens were made dearer after this table: see the flood.

## The options

| For | Option | Outcome |
|---|---|---|
| Work | A member's cap in the validity rule | Not built. Every server would have to agree on it, and it has no memory of an overrun |
| | Stop a transaction at the end of its member's share | Not built. One that is left out would have warmed the block's sums, so leader and voters would count differently |
| | **Recent work, halved at each block** | One number is both the limit and the order: who has had least goes first, so nobody starves |
| Room | A fortieth each | 0.8 MiB is under a second of the busiest member's writes |
| | Throw out the largest holder's newest | Breaks "held until included or expired" |
| | **As much as is left free** | Half for one, and there is always room for the next |
| Signatures | A batch for each member | A forger names whom he likes, and so picks the batch that he spoils |
| | **Singly, on the connection's own task** | No batch, no queue. Gossip is still batched, and a peer that passes on a forgery is unheard for a minute |

A member's own key has its own room and goes before its staff's, so a thief cannot hold up `REVOKE KEY`. When blocks
shrink after slow rounds, their work shrinks with their bytes.

## The flood

`troth bench --flood`: one charity offers 10,000 transactions a second to 12 servers. 40% are forged, 40% replayed, 15% against
a rule, 4.6% scan every entry, and the rest hold 5,000 rows or are oversized. About 6% got no reply; the load keeps at most 8,192 waiting.
500,000 rows, 1,000 queries a second, 15 s, over loopback.

| The others' writes a second | p50 / p99 alone | In the flood | p99 rose |
|---|---|---|---|
| 5,000 | 344 / 914 ms | 682 / 1,199 ms | 1.3 times (1.5 with twice the flood) |
| 500 | 192 / 335 ms | 454 / 784 ms | **2.3 times**, against a target of 2 |
| 500, once each row that a scan opens cost 3 more (busy machine) | 199 / 354 ms | 245 / 389 ms | 1.1 times |
| 500, with that charge, at commit `795ddfa` | 185 / 325 ms | 302 / 462 ms | 1.4 times |
| The same again | 181 / 310 ms | 294 / 427 ms | 1.4 times |
| And again | 179 / 312 ms | 284 / 430 ms | 1.4 times |

The busy machine flattered the charge: on the quiet one p99 rises 1.4 times, which meets the target. In those three floods 5% got no
reply, and the servers used 117 to 132 s of CPU, against 43 to 49 without. The flood has not been tuned against that charge.

```sh
troth bench --rows 500000 --queries-per-s 1000 --rows-per-s 500 --seconds 15 --flood    # and again without --flood
```

No honest write failed, no rule was broken, and 200 transactions that were sent 67,000 times applied once each.
The flooder is owed as much work as the busiest honest member needs, and both leader and voters must do it. That is the delay.

## What is not done

- Work cannot see the disk. A member that reads only cold pages takes several times its share; only the shrinking of blocks answers that.
- Writing under many deep paths at once is charged as if they were shallow. They must first be built, row by row.
- A faulty leader may spend its whole block on one member. So may four members together, in every block.
- The queue counts bytes as sent. A transaction of NULLs is some 30 times larger once decoded (computed).
- A forgery costs about what a query does, and nothing limits either for each client.
