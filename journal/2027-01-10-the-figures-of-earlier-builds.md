---
area: runs
summary: The figures that the manual gave for builds before views, packed images and real visitors
---
# The figures of earlier builds

These sections stood in the manual until newer runs replaced them. Their builds had no materialized views or packed images, and their crowds made no cross-checks.

## On one machine

```sh
troth bench --servers 4 --tls --visits --impatient --think 500 --linger 500 --ids random --rows 8000000 \
    --queries-per-s 16667 --rows-per-s 5000 --seconds 30 --format json
```

Four validators and the load generator shared an otherwise idle AMD EPYC virtual machine with 32 cores and 128 GiB of memory. Each validator took as many queries as one of twelve does at the peak.
A release build with all of Openhand's indexes ran three times in turn with Troth 0.1.0, which has six indexes fewer.
**The target is half of that release's processor time, and all three measures miss it.**

| Measure | Three runs | Troth 0.1.0 | Ratio of the medians |
|---|--:|--:|--:|
| Processor time of the four validators together, s | 181, **collapsed,** 200 | 270, 281, 296 | **67%,** without the second pair |
| Processor time for a query with memory capped, µs | 221, 291, 198 | 319, 324, 398 | **68%** |
| A validator's processor time for a row, µs | 119, 115, 112 | 177, 197, 215 | **58%** |
| Query latency, p99 | 34, **collapsed,** 90 | 31, 33, 505 | |
| Write latency, p99 | 434, **collapsed,** 526 | 383, 399, 721 | |

**In the run that collapsed, only 2,461 queries a second were answered, and 441,842 requests failed.** The machine's host withheld about 30% of its processor time during that run. No request failed in the other runs.
Only the first pair had an undisturbed host, and its three ratios are 67, 69 and 67%. [The journal](2027-01-08-the-figures-after-the-second-release.md) has every run.

The second row is from [`scripts/measure-server capped`](../crates/lab/README.md#measuring-one-server), with the impatient crowd. With its real visitors and `--rows 8000000`, a query takes **207 to 231 µs,** against a target of 170. The third is from the benchmark with 4M rows and no queries, for 8 s.
The roofline for a query is about 150 µs, which the same visits cost with static replies over TLS, on another machine. For a row it is 26 µs of hashes and a signature (*computed* for three indexes).

The project's [first baseline](baseline.md) can answer only `row` and `whole`, with no time reading. With `--work baseline-1 --rows 2000000 --queries-per-s 17500 --rows-per-s 1750 --seconds 8`,
twelve validators took 63 to 66 s of processor time against its 81 to 84, in three runs each. The p99 was 27 to 29 against 29 to 47 for queries, and 342 to 353 against 587 to 741 for writes.

## Twelve machines in three sites

[The reference run](../crates/lab/README.md#the-reference-run) offers 50,000 queries and 5,000 rows a second over 45M rows with all of Openhand's indexes. Each phase lasts 200 s.
The validators stood in three sites 80 ms apart, each with a quota of 4 cores, 2,925 MB of memory, 20,000 open files and untuned TCP. The load came from 25 and then 35 machines, 50 ms away.
These are two runs in a row of a release build, each with a new seed. The virtual machines were AMD EPYC, and their speeds varied.

**None of their 66 million requests failed, and none of the 2,013 answers that were compared with a plain database was wrong.**

| Measure | Target: healthy; 3 faulty | Healthy | 3 killed | Those 3 restarted |
|---|--:|--:|--:|--:|
| Queries a second, in the lower run | 50,000 offered at random | 49,998 | 49,976 | 50,008 |
| Rows a second, in the lower run | 5,000 offered at random | 5,001 | 4,996 | 4,988 |
| Query p99, open connection | 150; 250 | 116, 124 | 205, 205 | 173, 174 |
| Query p99, new connection | 300; 600 | 253, 234 | 372, 360 | 400, 405 |
| Write p99 | 1,000; 4,000 | 699, 697 | 972, 1,351 | 927, 1,066 |
| Age of the answer's header, p99 | 2,000; 4,000 | 673, 681 | 1,046, 1,337 | 829, 856 |
| Cores that the busiest validator used | 4 | 2.4, 2.0 | 2.7, 2.4 | 2.7, 2.8 |

In the 10 s from idle to the peak, the p99 was 127 and **267** on an open connection, and 263 and **357** on a new one.
The last phase is held to the targets for three faulty validators, because the restarted ones first have to catch up. They answered again after 47 to 66 s, and were ready after 60 to 90 s.
In that phase most validators warned that they held up to 99 MB [more memory than they should](../docs/storage.md#when-memory-is-short), but none ran out.
The network alone takes 50 ms on an open connection, or 130 ms if the time reading must cross to another site, as it must with one validator of each site down.

A few clients ran as phones, with a quarter of a core and 10 Mbit/s. Over the first run, their p99 was 235 on an open connection, and 409 on a first visit. Their `whole` queries took **162%** of the limit, which is 1.25 times the download of the bare rows and 100 ms.

After the second run, the load was doubled for 20 s. The validators used their whole quota, answered 87,511 queries a second, and wrote 8,034 rows a second. **13,696 queries and 22,816 writes failed.**
The overload ended by itself. From 10 s after the load fell back to the peak, no new request failed, and over the next 15 s the p99 was **161** on an open connection and 292 on a new one.

The ledger had no history of receipts and old versions, and no run was longer than eleven minutes. The journal has [these runs](2027-01-08-the-reference-run-after-0.2.0.md) and [all earlier ones](2027-01-08-the-reference-run.md), including those on slower hosts.

*Earlier build.* With 8 cores each and only 1,000 queries a second, the validators wrote 24,773 of the 25,000 rows offered a second for 30 s. No request failed, and the p99 write latency was 1,298.

## Faults on narrow links

These runs are at a fiftieth of the peak: 1,000 queries and 100 rows a second from [lean visitors](../crates/lab/README.md#a-lean-load), on 20,000 rows.
Twelve validators and their native clients shared one busy machine, with TLS. Each validator's link was simulated, with the delays of the three sites above and a limit on packets.
Before the fault, links of 1,200 packets a second were 40% busy, and those of 950 were 51% busy. Each row is one run without LTO. In the last three, the load ran up to 1.9 s late.
Waits count as normal once no request fails and the median is under 400. The target is 10 s after the fault, or 20 s if all are paused.

| Fault | Packets a second | Queries that timed out | Normal after |
|---|--:|--:|---|
| 3 killed for 20 s | 1,200; 950 | 0; 0 | No request failed |
| 4 paused for 10 s, which stalls the chain | 1,200 | 0 | 4 s |
| 4 paused for 20 s | 1,200 | 0 | 9 s |
| 4 paused for 60 s | 1,200 | 0 | 7 s |
| 4 paused for 10 s | 950 | **242** | **27 s,** when the chain was still slow |
| 4 paused for 20 s | 950 | **31,440** | **Not within 90 s,** although as many queries were answered as offered from 50 s on |
| All twelve paused for 20 s | 1,200 | 39,975 | **58 s** |
| Three times the load for 20 s | 1,200 | 66,990 | **61 s.** It answered **775** a second during the overload, against a target of 1,000 |

From the tenth second of a stall, queries end with [its proof](../docs/overload.md#a-stalled-chain), and writes can expire.

*Earlier build.* In the scenario `near-capacity` of [the promise checker](../promise-check/README.md), three servers are killed and nine links are 75% busy. None of its 36,404 queries failed.

## Twice the peak

```sh
scripts/overload target/release/troth double --rate 4500 --cores 0.32 --seconds 14 --rows 100000 --round-trip 50 --seed 1
```

This is [the reference run scaled down](../crates/lab/README.md#overload-on-one-machine) to one busy AMD EPYC machine, without LTO and with the folders in memory. Both peaks take the validators' whole quota. The runs at 5,500 took turns.

| Peak, in queries a second | Answers a second in the last 4 s of twice that | Failed writes | Last second after the load fell with a query p99 over 1 s |
|---|--:|--:|--:|
| 4,500, one run | 8,715 | 0 | 1 |
| 5,500, three runs | 7,741, 5,458, 6,675 | 0, 0, 0 | **11, 19, 23** |
| 5,500, with Troth 0.2.0 | 3,316, 3,875, 3,571 | 0, 0, 29 | 24, the end of each run |

*Earlier build.* With the scenario `surge`, the load went from idle to 4,000 queries a second in 10 s. No request failed, and the p99 was at most 133 on an open connection and 213 on a new one.

## New clients and connections

[The table above](../docs/performance.md#the-wait-without-load) has the waits of new clients. Without a publisher, each makes [one call to every address](../docs/guarantees.md#retired-keys), and its first answer takes **2.0 s** beside a silent validator.
`npm run measure -- new-clients` in `js/troth` times them in Chromium.

A client that has missed changes of committee pays about 1,515 bytes for each, against a target of 2 KB. That is from two runs of the promise checker's scenario `evolution`.

One of twelve validators in three simulated sites answered 7,000 queries a second from lean visitors for 35 s, and none failed. It had 4 cores, 20,000 open files and no cap on its memory.
In that one run it took 0.20 connections for each query, against a target of 0.25. So many files allow about 16,700 connections, and those visitors hold about 16,400.

## Scaling reads

**A mirror on 16 cores answers 3.47 times as much as on 4 by the medians, and the target is 3.5.** These are three runs of 3 s of [`scripts/measure-server mirror`](../crates/lab/README.md#measuring-one-server), on [the machine above](#on-one-machine), with no writes.
The build also had [a cache for allocations](2027-01-08-the-fixed-cost-of-a-request.md#what-failed) that is not in the product, and that made a query 2 to 5% cheaper.

| Mirrors | Thousands of answers a second | Cores that were busy | Troth 0.2.0's answers |
|---|--:|--:|--:|
| One on 4 cores | 39.7, 39.1, 40.2 | 3.1 | 37.4, 38.2, 38.9 |
| One on 16 cores | **131.6,** 141.7, **137.8** | 14.4 | 111.6, 115.1, 111.2 |
| Four on 4 cores each | 125.1, 117.9, 126.5 | 12.4 | 113.8, 120.0, 124.0 |

Each core does less once the machine is busy, so even four separate mirrors answer only 3.2 times as much as one. One large mirror is the better use of a machine.

*Earlier build.* Each server had a machine of one core, all in one site, with 2M rows and 200 written a second. Each figure is the verified queries a second over 8 s of `troth bench`, with the p99 latency in brackets.

| Offered to each server | 4 validators | 12 validators | 12 validators and 12 mirrors |
|--:|--:|--:|--:|
| 1,100 | 4,387 (92) | 13,201 (96) | 26,365 (105) |
| 1,300 | 5,195 (82) | 15,580 (280) | 31,126 (103) |
| 1,500 | 6,019 (98) | 16,227 (8% failed) | 35,834 (234) |

Throughput is within 10% of linear in the number of servers, but only the twelve validators reached their limit.

![Twelve validators of one core](../docs/plots/wait-against-load.svg)

## Beside PostgreSQL and GroveDB

```sh
troth compare --rows 10000000 --seconds 2
```

Each figure is the number of queries for each second of the server's processor time, as the median and range of three rounds. Troth and PostgreSQL took turns on one core of [the machine above](#on-one-machine).
The setting is favourable, with one server, no writes, no TLS, and all 10M rows in memory. Each of Troth's answers has a proof and a time reading, and PostgreSQL's have neither.

| Query | Troth | PostgreSQL | Ratio | Target |
|---|--:|--:|--:|--:|
| A month's large payments | 15,395 (14,614 to 16,707) | 3,625 (3,205 to 3,885) | 4.25 | 4 |
| Payments over any threshold in any range of days | 7,338 (7,043 to 7,769) | 1,320 (1,263 to 1,522) | 5.56 | 5 |
| A year's total, which PostgreSQL reads from a summary table | 29,289 (27,924 to 31,719) | 27,014 (24,341 to 27,227) | **1.08** | 2 |
| One row | 30,755 (25,502 to 31,288) | 18,937 (18,867 to 19,050) | **1.62** | 2 |

The first two ratios meet their targets by less than the rounds vary. Against PostgreSQL's best round they would be 3.96 and 4.82.

GroveDB 3.1.0 was not run beside this version. In an earlier run on the same kind of machine, it answered 867 and 183 of the first two queries. Troth's figures are 18 and 40 times those, and the target is 8.

## One database

[`troth measure`](../crates/lab/README.md#measuring-one-database) ran one database with all nine indexes on 4 cores of [the machine above](#on-one-machine), with memory capped at 65 bytes a row, beside 4,167 queries a second.
Each run started with empty caches, and had laps of 9 s. The first came straight after the bulk load, when most tails are still on the disk, and each later one went on from it.

| Measure | Target | 45M rows, random ids, three runs | 100M rows, sequential ids, one run |
|---|--:|--:|--:|
| Most rows written a second, in thousands | 10, or 7 with random ids | 10.8, 12.6, 12.6 | 13.6 |
| Processor time for a row, µs | | 195, 149, 143 | 151 |
| Executing a block of 1,250 rows, p99 | 150 | **208,** 136, 129 | **168** |
| Device writes for a row, KB | 2.5 | **5.7, 3.9, 3.6** | **4.2** |
| Device reads for a row, KB | 3 | **31.8, 11.1, 6.1** | **21.6** |
| Disk after the load, bytes a row | 275 | **280** | 243 |
| Interiors and tails at the start, bytes a row | 25 | 10, 19, 22 | 10 |
| Time to start, s | 20 at 100M rows | 0.4, 1.7, 2.3 | 1.1 |

The roofline for a row is 0.6 KB written and nothing read (*computed* for three indexes). The last two targets include the history, which these loads lacked, so they were not fully measured on this version.

*Earlier build.* With `--history`, 45M rows took 670 bytes each on the disk, and started in 6 s. In [one run of an hour](2027-01-08-an-hour-with-history.md) at the peak's pace, **a row grew about a quarter dearer,** where the target is no change at 100M rows.

| Measure, on the same machine | Target | Result |
|---|--:|--:|
| 5,000 rows executed, hashed and stored on 4 cores, at 8M rows with no cap; each run's median | 150 | 148, **171, 165** |
| The same at 100M rows with the cap | 250 | **251** |
| Device writes for a row at 45M rows, with `--tails 40 --cold` and no cap, KB | 10 | **11.2** |
| A bulk load of 8M rows on 8 cores, which took 400 MB of memory, in thousands of rows a second | 500 | 552, **499, 484** |

### Reply sizes

The same command verified 2,000 replies of each kind, without time readings. A *result* is 27 bytes and the memo for each row returned. The limits hold at the p99, and random ids may take 1 KB more.

| Kind | Limit | Share of it at 100M rows | At 45M rows with random ids |
|---|---|--:|--:|
| `page` | 1.1 × result + 4.8 KB | 99% | 96% |
| `mine` | 1.1 × result + 3.5 KB | 91% | 90% |
| `free` | 1.1 × result + 6 KB at the median, and 56 KB | 96% | **109%** |
| `total` | 3 KB | 82% | 60% |
| `row` | 3 KB | 81% | 76% |
| `whole` | 1.1 × result + 3.3 KB | 97% | **103%** |

### Catching up

With all nine indexes, 45M rows with random ids and the reference run's memory, `troth measure --queries-per-s 0` wrote 16,700 to 18,800 rows a second on 4 cores. A validator that is behind replays no faster than that.

`scripts/catch-up --rows 2000000 --away 60` kills one of four validators for 60 s, at 5,000 rows a second and with no cap on memory. On 4 cores it was ready again 13.9 to 16.4 s after its start, against a target of 15.
Each range covers three runs on an AMD EPYC virtual machine.

## Audit questions

The target is that four in five of a donor's own questions stay within their result and 50 KB at 80M rows. [audits.sql](../examples/openhand/audits.sql) has 51, many of them chosen to be hard.

| Questions | Within the result and 50 KB | Misses over 1 MB |
|---|--:|--:|
| The 51 | 47 | 2 |
| [50 from an independent review](../examples/openhand/more-audits.sql) | 43 | 1 |
| [50 from another](../examples/openhand/harder-audits.sql), with more of an auditor's tests | **33** | 4 |

A model wrote each of the last two sets from the columns alone. These are bytes of verified replies at 80M rows with random ids and [the default views](../examples/openhand/views.sql), from `troth measure --sql`, and a result counts as 59 bytes a row.
The largest misses need every row of a fund or a charity: its greatest payees, its distinct donors and `LIKE '%text%'`.

| Question, in KB | Default schema | With [summaries.sql](../examples/openhand/summaries.sql) and `fund_donors` of [more-views.sql](../examples/openhand/more-views.sql) |
|---|--:|--:|
| The ten greatest payees of all | 7 | |
| Those of one fund | **3,800 to 12,300** | 7 |
| One fund's distinct donors | **620 to 3,700** | 2 |
| The median gift to the busiest fund, the 100th and the 1,000th | **757**, **117**, 41 | 4, 23, 19 |
| The median gift to a charity | **58,000, or refused** | **80** |

At 5,000 rows a second on 4 cores and 8M rows, a row took 127 to 138 µs of CPU without views, 154 to 173 with the default ones, and 221 to 242 with summaries.sql too. Each range covers three runs of `troth measure --queries-per-s 0`.

At 8M rows, the index that the server chose was always within 1.1 times the bytes of the best. Choosing took 0.07 ms at the median, and 3 ms at most. The benchmark's six classes need no such choice.

The six indexes for these questions make writes dearer. `troth measure` wrote 5,000 rows a second to each schema side by side, on reserved cores of a busy machine, with random ids and no queries. Each range covers three runs.

| For each row written | CPU at 2M rows, µs | CPU at 8M rows, µs | Disk at 2M rows, bytes |
|---|--:|--:|--:|
| Without them | 90 to 93 | 92 to 97 | 167 |
| With only `entries_by_day` | 100 to 102 | | 222 |
| With only one of the five indexes of payments | 91 to 98 | | 176 |
| With all six | 115 to 118, or 26 to 30% more | 115 to 129, or 25 to 33% more | 267 |

## Targets that were not measured on this version

| Target | Last result, on an earlier build |
|---|---|
| A state sync copies 1M index entries a second on 4 cores, during the peak's writes | [1.1M to 1.65M](2027-01-08-copying-segments.md#measurements) |
| A client catches up 600,000 headers for 2 KB more and no further round trip | [1,475 bytes, in one round trip](current.md) |
| When one fund takes 80% of 5,000 writes a second, no insert or guarded payment aborts | [None aborted](hot-fund.md#the-run) |
