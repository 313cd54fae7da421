---
area: proofs
summary: Which further columns Openhand's indexes summarise, what that gains and costs, and why an index by country is optional
---

# Summarise charity, category and a party's amounts

**The problem.** An independent review asked audit questions outside the benchmark's six classes. Conditions on `charity`, `category` or `country` cost up to 68 MB at 1M rows,
because no index summarised those columns. At 8M rows one charity's total passes the client's limit of 256 MiB and is refused. But a summary is in every seal of its index, so it
enlarges every reply that uses the index, and is hashed on every write. Writes are what the main job is short of.

**The decision.** `entries_audit` now includes `charity` and `category`, and `entries_by_party` includes `amount`. That costs **about 3% of a write's CPU, no disk, and 3 to 7% of the bytes** of
`page`, `mine`, `free` and `total`. An index that starts with country and category is in the optional `countries.sql`, because it adds 70% to a write's CPU.

All figures are *measured* unless marked, on rows with real versions, on the store of pages, with the index chosen from counts:

```sh
troth measure --rows 8000000 --seed 1 --schema VARIANT.sql --schema examples/openhand/solvency.sql --sql examples/openhand/audits.sql \
    --warm-up 0 --paced 0 --flat-out 0 --saves 0 --questions 10000
```

## The options
| | Adds |
|---|---|
| A | `charity` to `entries_audit` |
| B | A, and `amount` to `entries_by_party` |
| **C, chosen** | B, and `category` to `entries_audit` |
| D | C, and `country` to `entries_audit` |
| E | B, and `kind` to `entries_by_party` |
| F, optional | B, and an index on `(country, category, kind, interleave(magnitude(amount), at)) INCLUDE (fund)` |

### What they gain
KB of replies at 8M rows. The generator draws category and country independently of everything else, which is the worst case for a summary.

| Question | Before | A | B | **C** | D | E | F |
|---|--:|--:|--:|--:|--:|--:|--:|
| A charity's total | refused | 24 | 24 | **25** | 27 | 24 | 24 |
| A charity's payments in a year, by fund | 75,739 | 28 | 28 | **30** | 31 | 28 | 28 |
| A charity's 100 largest payments | 829 | 42 | 42 | **44** | 47 | 42 | 42 |
| Payments by charity | 75,739 | 294 | 294 | **310** | 328 | 294 | 294 |
| Three values that no row has together | 14,911 | 1.9 | 1.9 | **1.9** | 2.0 | 1.9 | 1.9 |
| Country, category, amount and month | 1,244 | 1,258 | 1,258 | **1,056** | 999 | 1,258 | 2.9 |
| A country's total | 75,739 | 75,814 | 75,814 | **75,927** | 47,303 | 73,407 | 3.5 |
| A category's 100 largest payments | 442 | 452 | 452 | **454** | 477 | 816 | 48 |
| A fund, a country and a category | 1,107 | 1,107 | 1,107 | **721** | 588 | 1,107 | 66 |
| A fund's payments by category | 1,107 | 1,107 | 1,107 | **875** | 894 | 1,107 | 1,107 |
| A donor's total | 15 | 15 | 2.3 | **2.3** | 2.3 | 2.4 | 2.3 |
| A payee's total of payments | 6.6 | 6.6 | 6.8 | **6.8** | 6.8 | 2.2 | 6.8 |
| A donor's 10 largest | 15 | 15 | 5.3 | **5.3** | 5.3 | 5.4 | 5.3 |

At 45M rows C answers the first five in 26, 30, 56, 316 and 1.9 KB. Before, three of them were refused and the others took 2 and 104 MB.

A real ledger is kinder, because a fund has few categories and countries. On 40,782 rows that UNHCR publishes, the totals by category took 1,997 KB before, 167 with D and 23 with F,
and one country's total took 408, 5.6 and 1.4. On a real ledger of 665,846 rows, the review found that C cut 42 audit queries from 50.1 MB to 2.9 (*second-hand*). **That is the reason for `category`;** the generated rows alone would not justify it.

### What they cost
| | Before | A | B | **C** | D | E | F |
|---|--:|--:|--:|--:|--:|--:|--:|
| More CPU for a row, % | -2 to 1 | 0 to 2 | 0 to 4 | **2 to 5** | 1 to 7 | 2 to 6 | 56 to 74 |
| More bytes written for a row, % | -2 to 3 | 0 to 5 | 1 to 2 | **2 to 11** | 4 to 12 | 3 to 13 | 177 to 271 |
| Disk at 8M, bytes a row | 144 | 144 | 144 | **144** | 144 | 144 | 195 |

The virtual machines count no instructions, and their speed wanders by a quarter. So each variant ran at the same moment and on the same machine as the old schema, at 4M rows and
5,000 rows a second with no cap, four to seven times. The first column is the old schema against itself. This store keeps no seals on disk; one that does will pay some disk and memory for them.

Reply bytes at p99 at 45M rows, and the share of the class's present limit. `row` does not change: 2,370 bytes, and 2,781 with random ids.

| | `page` | `mine` | `free` | `total` | `whole` |
|---|--:|--:|--:|--:|--:|
| Before | 10,371 92% | 8,839 87% | 45,613 87% | 2,128 71% | 95% |
| B | 10,494 93% | 9,101 90% | 46,793 88% | 2,191 73% | 95% |
| **C** | 10,666 95% | 9,101 90% | 48,529 90% | 2,269 76% | 95% |
| D | 10,854 96% | 9,101 90% | 50,463 92% | 2,347 78% | 95% |
| Random ids, before | 11,436 93% | 9,667 87% | 52,953 93% | 2,257 56% | **103%** |
| Random ids, **C** | 11,739 96% | 9,921 89% | 55,837 98% | 2,400 60% | **103%** |

Against the original limits, C takes 97% of `page`'s and **101%** of `free`'s. With random ids `whole` is over its limit under any schema, because a random id takes 9 bytes in every row and the allowance for it is 1 KB a reply.

## Why not more
- **`country` as well (D)** does not fit. A prototype of the store with tails had `free` at 50,949 bytes at 100M rows. C makes that about 54,200 and D 56,400, against a limit of 56,000;
  `page` comes to about 98% and 100% (*computed*). **With random ids the same arithmetic puts `free` over its limit even before this change,** at 103%, and at 109% with C. `category` is the first thing to give up if that matters more.
- **`kind` for a party (E)** would save the phone app 12 KB on a donor's totals, for about 2% of a write. It also led the server to the wrong index for a category's largest payments.
- **Other keys for the third index** were no better. With `month(at)` in it, "a fund, a country and a category" took 101 KB. Ending in `magnitude(amount)` gave the same replies as F, for 88 to 91% more CPU.
  Ending in `fund` made that question 4.9 KB, and more than doubled the two that ask about amounts.

**A wrong guess** was that the review's gain for "country, category, amount and time", from 21 MB to 1, came from the summaries. The old schema now answers such a question in 1.2 MB, since it goes to `entries_audit`.

## What remains
Without `countries.sql`, a country's total over all funds still reads every payment: 76 MB at 8M rows, and refused at 45M. No option does much for a fund's totals by category on the generated rows.
Nothing was run at 100M rows. The baselines' queries and writes are unchanged, but they now run on this schema.
