---
area: sql
summary: One fund takes 80% of the writes; rules and guards against reading first
---

# A hot fund: let the servers do the reading

**Decision.** A payment that depends on a fund's balance states its condition, as the schema's rule or as an `ASSERT`, and
servers check it at its place in the block. Reading first stays possible, and is a thousand times slower on a hot fund.

## The run

`troth bench --rows-per-s 5000 --hot-fund WAY`. One fund takes 4,000 writes a second: 3,000 payments and 1,000 donations, all of
one size. Its grant runs out nine tenths of the way through. Afterwards its proven entries are replayed in the order of their versions.
`guard` and `read-then-write` run without the solvency rule, so that nothing else protects the fund.

12 servers on a quiet machine of 32 cores, over loopback; 500,000 rows, 1,000 queries a second, 15 s. One run each.

| Way | Payments offered a second | Made, and declined | Aborts | Tries: mean, most | Wait: p50, p99, worst | Lowest balance |
|---|--:|--:|--:|--:|--:|--:|
| `insert`, under the rule | 3,000 | 2,807 and 213 | 0 | 1, 1 | 246, 528, 701 ms | 0 |
| `guard` | 3,000 | 2,802 and 203 | 0 | 1, 1 | 271, 483, 608 ms | 0 |
| `read-then-write` | 6 | 2.9 and 0 | 403 in 507 tries | 4.7, 8 | 5.1, 54, 54 s | 0 |
| `read-then-write`, on a busy machine | 3,000 | 2.7 and 0 | 67,306 in 67,874 tries | 7.9, 8 | over 2 minutes at worst | positive |

In the last, the load's 8,192 places filled with payments that were backing off. Of 54,249, 568 were made, 8,000 were given up, and the rest never sent.

In the first two, the donations and the other funds' 1,000 writes a second all committed, and payments were declined only once the fund was dry.
In every run the fund's entries were exactly those whose writers had been told "committed".

## Why

Every write to the fund changes the sum that a reader saw, so at most one reader wins in each block, and a donation before it spoils even
that. Backoff keeps the losers from making it worse, but cannot raise the ceiling. Here a payment is given up after 8 tries: 3 of 107 were, at 6 a second.

On one core 1,000 guarded payments take 55 ms, about as long as 1,000 ordinary writes (49 ms): they walk more nodes, but always
the same ones. They cost 407,000 units of work, and a member's [share](fair-shares.md) of a block is 600,000. So the share
carries about 5,900 guarded payments a second (computed), and fewer when leaders stall. `limits.member_work` raises it.
