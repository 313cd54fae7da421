---
area: proofs
summary: 46 of 60 new audit questions fit, no prover can bring replies within their limits, a cheap median needs a dear index, and a hot group aborts nothing
---

# What the views still miss

## Sixty new questions

The default views were chosen with 151 questions in sight, so their 123 that fit prove little. [fresh-audits.sql](../examples/openhand/fresh-audits.sql) was written from the columns alone, and committed before its author read any view, index or older question.
A test compares its answers with PostgreSQL's on 40,000 rows, and all 60 agree.

These are verified replies from `troth measure --sql`, with random ids and one seed. A result counts as 59 bytes a row. `troth measure` has no views unless `--schema` names views.sql.

| Schema | Rows | Within the result and 50 KB |
|---|--:|--:|
| Default, with its views | 80M | **46 of 60, where the target is 48** |
| The same | 17M | 50 |
| With summaries.sql and more-views.sql | 17M | 58 |

| The 14 misses at 80M rows | KB | What they need |
|---|--:|---|
| Six about the payees or donors of one fund or charity | 2,338 to 49,264 | The optional views by party |
| Two medians | 53, 350 | An index with the amount right after the fund |
| Three that divide a fund's or a charity's rows at an amount | 61, 66, 146 | The same, or one for the charity |
| A fund's payments by country | 65 | `fund_countries` |
| A fund by its name, and the greatest budgets | 55 each | Two indexes of `funds`, which are now in more-indexes.sql |

**No miss is the planner's,** so there is no second count for the default schema. In each of the eight that were explained, no index or view of that schema has a suitable key, and `EXPLAIN` names one that has.
The two indexes of `funds` would make 48, and cost an entry nothing. But they were chosen from these very questions, so that count would need another set.

The payments by country took 116 KB at 17M rows, and only 65 at 80M. That looked like a fault of the prover, which sent 1,374 seals for 720 groups.
The likely cause is the trie's shape: a group that shares a segment with others has rows in both its base and its tail, and so takes two seals.

## Where a reply's bytes go

Each row is the mean of the 20 replies around the 99th percentile of 2,000, by their share of the limit, at 80M rows with random ids.

| Class | Share of its limit | Head, certificate and path | Rows; bytes each | Seals; bytes each | With each integer coded against the row before | With Zstandard at level 1 |
|---|--:|--:|--:|--:|--:|--:|
| `page` | 98% | 1,166 | 100; 68 | 49; 83 | 91% | 78% |
| `free` | **107%** | 1,167 | 100; 67 | 732; 73 | **105%** | 99% |
| `whole` | **103%** | 1,149 | 15,072; 66.5 | 22; 94 | 89% | 81% |

The last two columns are *computed* from the same replies. Neither coding was built. At the median `free` takes 95% of its limit.

**The prover alone can gain nothing.** These replies show no row that was not asked for, and seal every subtree that the rule lets them seal.

- `whole` is all rows. The limit allows 64.9 bytes for each, and one with a random id and its version takes 66.5.
- `free` is mostly seals, since the newest rows of a busy fund lie along a whole edge of the quadtree. 228 of them hide one row, at 55 bytes, and 106 hide two, at 78. Opening either kind makes the reply longer.
- No other index helps `free`. `entries_by_day` does not summarise the fund, so the busiest fund's newest 100 would take about 1,400 rows (*computed*), and `payments_by_fund` has 720 runs for each fund.

An earlier entry expected a cure from coding rows against their neighbours. That would cure `whole`, but not `free`, and it adds to the verifier and to the first download.
`Content-Encoding` is the next thing to try, for replies over about 32 KB. It changes no proof and no saved answer, and a browser decodes it by itself. It needs a bounded decoder in the native client, `Vary` for caches, and a measure of the server's CPU. It would leave `free` with no room to spare.

## A busy fund's median

It takes 757 KB from `entries_audit`. A better search cannot help. The slack that equal gifts leave is used up by the very subtrees that hold them, since each counts on both sides until it holds one amount alone.
So the amounts must be kept in order somewhere, and we measured what that costs. Each range covers three runs of `troth measure --queries-per-s 0 --lap 6` at 5,000 rows a second,
on 4 cores of an AMD EPYC and 8M rows with random ids, built with the `daily` profile. The four ran side by side.

| Beside the default views | CPU µs a row | More, in the same run | Disk, bytes a row |
|---|--:|--:|--:|
| Nothing | 175 to 206 | | 150 |
| An index of donations by charity, fund and amount | 212 to 253 | 21 to 27% | 178 |
| One by fund, month and amount | 216 to 265 | 23 to 34% | 178 |
| A view that counts each fund's donations by amount | 255 to 313 | 46 to 55% | 152 |

We had guessed that the view would be cheapest, since half of all gifts are round. It is the dearest, and the verifier would have to learn to rank by its counts.
The default views already add up to 30% of the third that they may add, and the disk is over its target. So the index stays in summaries.sql, and **the default schema misses this target.**

## One group takes most writes

`troth bench --hot-fund` now has the default views in all its ways, and one more by fund alone. So 4,000 of 5,000 writes a second change one group.
Afterwards the group's totals, proven from that view, must equal the fund's entries. The short test of the hot fund checks both.

Four validators and the load shared 8 cores of a crowded machine, with 200,000 rows, for 14 s.

| Way | Payments tried in each run | Aborts | Their wait at p99, ms | Hot writes that the load never sent |
|---|---|--:|---|---|
| `insert` | 42,093; 42,257; 41,742 | 0 | 588; 456; 558 | none |
| `guard` | 38,696; 42,394; 41,939 | 0 | **unbounded**; 543; 579 | **4,567**; none; none |

In the first run of `guard`, queries waited 2 s as well, so the machine was probably short of CPU. Three earlier runs, in which each validator got under 0.4 cores, made under 600 hot writes a second.
None of those aborted either. Wherever the group was checked, it was exact.

## Deriving the views in a state sync

`scripts/upkeep sync --rows 3000000 --servers 1` ran three times, in the `daily` profile, on half of a machine whose other half was busy. A mirror with 4 cores fetched 3M rows and their history while 5,000 were written a second.
It took 31.3, 28.1 and 30.2 s. Of those, 2.0, 2.5 and 2.4 s came after the last row, and that includes the final save. So the six views take under a tenth of a sync, and about 400 s at 500M rows (*computed*).
[The entry on upkeep](2027-01-10-upkeep.md#jobs) has the time to build one on a running network.
