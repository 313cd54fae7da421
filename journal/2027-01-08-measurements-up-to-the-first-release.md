---
area: runs
summary: Every published run up to the first release, with its commit
---

# Measurements up to the first release

This is the page on performance as it stood on 2027-01-08, with every run and its commit. [docs/performance.md](../docs/performance.md) has the current figures.

**Twelve healthy servers carry Openhand's peak of 50,000 queries and 5,000 rows a second if each has 4 cores to itself, but too slowly, and with three down the peak collapsed when it was last run.**
[The journal](2027-01-05-three-dead-servers-still-collapse-the-peak.md) says why.

Only the first two sections measure the server since the fixes of its bugs, at the commits that they name. The others are older. That on [one database](#one-database) has the present design of the store, but from before those fixes.
The runs on separate machines have not been repeated since [the bugs](bugs/README.md) were fixed, and the collapse is [only partly fixed](#the-collapse-since-its-fixes).
Every answer below was verified, and none that was compared with a plain database was wrong.
Waits are in milliseconds, and a failed request counts as never answered.

## What the fixes of the bugs cost

Twelve servers and the load shared a quiet machine of 32 cores. The two commits ran in turn, three times each, and every run is shown. No request failed, and no answer was wrong.

```sh
troth bench --queries-per-s 20000 --rows-per-s 2000 --seconds 20 --seed 1
```

| Commit | `page` p50 | `page` p99 | Write p99, in the worst 5 s | Servers' CPU, s | A server's memory, MiB |
|---|---|---|---|---|---|
| `663fb55` | 1.5, 1.3, 1.2 | 24.8, 23.4, 23.1 | 393, 365, 365 | 209, 193, 183 | 656, 646, 659 |
| `5b12502` | **14.6, 14.4, 14.4** | 27.1, 26.3, 26.3 | 377, 352, 356 | 199, 191, 192 | 651, 673, 654 |

| Median bytes of a reply | `page` | `mine` | `free` | `total` | `row` |
|---|--:|--:|--:|--:|--:|
| `663fb55` | 5,992 | 8,061 | 5,030 | 2,161 | 2,039 |
| `5b12502` | 6,451 | 8,528 | 5,452 | 2,662 | 2,537 |

The later fixes changed little of that. The same benchmark was run again, three times for each commit in turn, on a machine that ran nothing else. No request failed.

| Commit | Query p50, ms | Query p99, ms | Write p99 of the whole run, ms | Median bytes of a `page`; a `row` |
|---|---|---|---|---|
| `663fb55` | 1.2, 1.2, 1.2 | 23.1, 23.0, 23.1 | 352, 343, 346 | 5,992; 2,039 |
| `ed98ce6` | **14.3, 14.2, 14.1** | 26.3, 25.8, 25.6 | 353, 357, 347 | 6,517; 2,603 |

It was run once more in that way, after the fixes up to `21a762c`. Other work on the host took processor time from the first three of the six runs, and the worst ones are shown too.

| Commit | Query p50, ms | Query p99, ms | Write p99 of the whole run, ms | Median bytes of a `page`; a `row` |
|---|---|---|---|---|
| `663fb55` | 20.5, 2.1, 1.3 | none, since 3% failed; 26.6; 23.3 | none, since 3% failed; 417; 354 | 5,992; 2,039 |
| `21a762c` | **18.2, 14.8, 14.6** | 46.7, 27.7, 26.8 | 495, 372, 360 | 6,517; 2,603 |

The next runs were of `43beb5e`. The machine was quiet, and no request failed. The runs of the later commit took 6% more processor time.

| Commit | Query p50, ms | Query p99, ms | Write p99 of the whole run, ms | Median bytes of a `page`; a `row` |
|---|---|---|---|---|
| `663fb55` | 1.2, 1.2, 1.2 | 23.1, 22.9, 23.0 | 350, 344, 339 | 5,992; 2,039 |
| `43beb5e` | **14.4, 14.4, 14.2** | 26.6, 26.3, 25.8 | 358, 356, 348 | 6,517; 2,603 |

The last runs were of `22e797d`, after which only a starting server's answer to its peers changed. **The host was disturbed:** in each run the cores waited for it for 30 to 149 s in all.
So they do not compare the two as well as those above. In the first run of `663fb55`, 0.7% of the requests failed, and in the others none.

| Commit | Query p50, ms | Query p99, ms | Write p99 of the whole run, ms | Median bytes of a `page`; a `row` |
|---|---|---|---|---|
| `663fb55` | 8.8, 3.2, 1.6 | 1,006, 86.4, 105.9 | 1,180, 436, 472 | 5,992; 2,039 |
| `22e797d` | **17.0, 16.2, 16.4** | 34.8, 36.5, 33.3 | 411, 407, 400 | 6,517; 2,603 |

The median query takes 13 ms longer, because [every query now waits for a time reading](bugs/2027-01-05-bug-J1-an-old-state-passed-when-both-clocks-stopped.md). That reading is also most of the added bytes.
Between distant servers it takes 21 to 95 ms. The least memory of a server rose from 512 MB to 1,368. Each bug's journal entry has its own cost.

## The collapse since its fixes

**Nothing here shows that the full peak now survives three crashes.** These runs are at a fiftieth of it: 1,000 queries and 100 rows a second, on 20,000 rows. Twelve real servers and visitors with TLS shared six cores of one machine, at commit `87787cc`.
Each server's link was simulated, with the delays of the runs below and a limit on its packets. The visitors were native clients on Linux, which send fewer packets than browsers do.

| Fault | Packets a second for each server | Links busy before it | Runs | Result |
|---|--:|--:|--:|---|
| 3 killed for 20 s | 1,200 | 41 to 44% | 3 | No request failed. The query p99 was 367 to 376 ms |
| The same | 950 | 51 to 57% | 3 | No request failed. It was 442 to 476 ms |
| 4 paused for 6 s, which stalls the chain | 1,200 | 41 to 43% | 3 | No request failed. The slowest took 13 s, and waits were normal 11 s after the pause |
| 4 paused for 10 s; 15 s; 20 s | 1,200 | 41 to 43% | 1; 1; 3 | **Collapse** in each. No query was answered in the 42 to 52 s for which the load went on after the pause |

The scenario `near-capacity` of [the check of the promises](../promise-check/README.md), at about 200 queries a second, held in both of its runs with that commit. [The journal](bugs/2027-01-05-bug-L1-a-crash-near-capacity-starts-a-collapse.md#review-of-fewer-packets) lists every run.

## Real visitors on twelve machines

These are variants of [the reference run](../crates/lab/README.md#the-reference-run), at commit `16d8ec0`: TLS, visitors who connect and leave, 45M rows with random ids, and memory capped at 2,925 MB.
The servers stood in three sites 80 ms apart, and the load came from 22 machines 50 ms away. Each server had 4 cores, and its network tunnel 2 more. **Each row is one run, from a cold start, with 5,000 rows a second.**
The virtual machines shared their hosts, and in most runs two or three servers lost a core or more to them. Those servers set the p99.

| Queries a second | Servers | Seconds | Failed | Query p99: open; connecting | Write p99 | Header age p99 |
|--:|---|--:|--:|---|--:|--:|
| *Target* | *healthy* | | *0* | *150; 300* | *1,000* | *2,000* |
| 50,000 | healthy | 600 | 0 | **361; 596** | **1,491** | 1,765 |
| 50,000 (\*) | healthy, on quieter hosts | 30 | 0 | 99; **332** | 773 | 951 |
| 40,000 | healthy | 200 | 0 | **192; 475** | **1,237** | 1,310 |
| *Target* | *3 faulty* | | *0* | *250; 600* | *4,000* | *4,000* |
| 50,000 | 3 killed | 45 | **54%** | **never** | **never** | **9,863** |
| 40,000 | 3 killed; then back | 400 | **75%** | **never** | **never** | **9,675** |
| 40,000 (\*) | 3 killed; then back | 80 | 0 | **391**, 257 and 189; **699**, 590 and 560 (\*\*) | 2,845 | 2,402 |
| 30,000 | 3 killed | 100 | 0 | 170; 545 | 1,402 | 1,397 |
| 30,000 | the 3 back | 80 | 0 | 155; 538 | 1,255 | 1,412 |
| 30,000 | 1 slow, 1 altering, 1 silent | 70 | 0 | **287; 621** | 2,462 | 1,143 |

(\*) A slightly earlier commit. (\*\*) In the first 10 s, the next 30, and the 40 after their return. For that row a write's wait and the age are those of the worst stage.

In the first run, throttled phones had a p99 of 307 on an open connection and 585 when new, and their `whole` took 2.2 times its limit.

![Ten minutes of the healthy peak](../docs/plots/visitors-at-the-peak.svg)

**With the tunnel on the server's own 4 cores, even the healthy peak is not carried.** With the same data and TLS, but donors who share connections, the servers answered 33,400 queries a second,
and 26,100 with 3 killed. Their cores were full, and the rest of the requests found no socket on the load machines.

**Rows alone,** on 12 servers of 8 cores with 1,000 queries a second: 24,773 of 25,000 a second were written for 30 s, with no failure and a p99 of 1,298.
[The journal](2027-01-05-ordering-first-won-on-twelve-machines.md) compares that with executing before the vote.

## On one quiet machine

Twelve servers and the load shared 32 cores, before ordering first and the new queue and after, in turn. This load is below capacity, and the two differ little. No request failed.

| Commit | Query p99 | Write p99 | Servers' CPU, s | Load's CPU, s |
|---|---|---|---|---|
| `a431065` | 24.1, 23.5, 23.2 | 342, 334, 335 | 247, 228, 226 | 231, 213, 211 |
| `16d8ec0` | 23.2, 22.9, 23.1 | 350, 341, 348 | 233, 221, 232 | 210, 199, 209 |

```sh
troth bench --servers 12 --rows 2000000 --queries-per-s 20000 --rows-per-s 2000 --seconds 25
```

## The segment store against the one before

Twelve servers and the load ran on one otherwise idle machine of 32 cores, old and new in turn, four times each. Each commit used its own schema and load generator.
No measured request failed, and no compared answer was wrong.

| Commit | Query p99 | Write p99 | Servers' CPU, s | Load's CPU, s |
|---|---|---|---|---|
| `a1a0b63` | 46, 36, 34, 34 | 478, 419, 632, 471 | 352, 345, 350, 347 | 260, 257, 255, 256 |
| `81172b0` | 30, 26, 27, 26 | 372, 362, 358, 357 | 317, 310, 308, 309 | **286, 283, 284, 281** |

The load, which includes the light clients, took 11% more CPU than before. [Over half of that](2027-01-05-benchmark-donors-are-visitors.md) was a fault in the SQL parser, since fixed.

```sh
troth bench --servers 12 --rows 2000000 --queries-per-s 20000 --rows-per-s 2000 --seconds 30
```

## Ten minutes of peak

Servers of 4 cores and 16 GB in three sites 80 ms apart, with 16M rows. The load came from six machines 50 ms away, and rose from nothing
to the peak in the first 10 s, which are counted. All machines were virtual. A tunnel for the network took about 1 of each server's
cores, and machines differed by up to twofold. **Each row is one run** of 30 million queries, with the server of `de12257` less the mends
`5a79f62` and `c1fa3b9`.

| | Query p99 | Failed | Rows a second | Write p99 | Failed, of 3.0M | Header age p99 |
|---|--:|--:|--:|--:|--:|--:|
| *Target: healthy; 3 faulty* | *150; 250* | | *5,000* | *1,000; 4,000* | | *2,000; 4,000* |
| Healthy | **83** | 0 | all | 967 | 0 | 866 |
| 3 killed halfway | 146 | 0 | all but those | 1,450 | **900** | 1,281 |
| 1 slow, 1 altering and 1 silent | 129 | 0 | all but those | **4,055** | **15,252** | 1,953 |
| Memory capped at a third of 25M rows | **1,567** | **0.8%** | **1,644** | **never** | **66%** | **4,203** |

- The failed writes were refused as overloaded: within 2 s in the second run, and in the first 37 s of the third.
  [That rule](overload.md#a-backlog-is-not-an-overload) has since changed, and [so has the store](memory.md#on-separate-machines).
- **The start is the weakest part.** In the healthy run's first 40 s, the p99 was 100 to 116 for queries and 1,260 to 1,533 for writes.
  With liars it was 264 to 348 for queries, while every phone had yet to meet them.
- Throttled phones ran among the load, but their own 50 ms came on top of the machines', so they were **100 ms away**. With an open connection
  their p99 was 190, 232, **580** and **603**; when new, 232, 330, 467 and 508. Their `whole` took 1.2 to 2.9 times its limit.
  `--distance 50` avoids that mistake.
- Reply sizes stayed within their limits: the nearest is `whole`, at 93%.

![The healthy run](../docs/plots/peak.svg)

```sh
troth bench --found net --seed 1 --rows 16000000 --server HOST,HOST,...   # then `troth serve` on each host
troth bench --network net/network.json --keys net/keys --seed 1 --rows 16000000 --machines 6 --machine $I --phones 4 \
    --start-at $TIME --save run-$I --stages 5:0/0,10:to:50000/5000,30:50000/5000,570:50000/5000
troth bench --merge run-* --plots plots
```

## Beyond the peak

The same servers, with eleven machines of load, for 20 s a row.

| Offered: queries; rows | Answered | Written | Refusals came after, p50 | Block gap: p50; p99 | Back at the peak: query p99 in the second 10 s |
|---|--:|--:|--:|--:|--:|
| 100,000; 5,000 | 80,406 | 4,883 | 169 | 297; 1,831 | 96 |
| 100,000; 10,000 | 77,735 | 6,057 | 179 | 449; 1,598 | 78 |

At least the peak is still served. An earlier commit wrote only 3,300 rows a second in the second case. **What broke:** the cores, of
which the tunnel then took 1.3. [The journal](overload.md) has what an overload does.

![Twice the peak](../docs/plots/twice-the-peak.svg)

**Rows alone,** on 12 servers of 8 cores with 1,000 queries a second: 20,000 a second were written with a p99 of 1,009. Offered 25,000
and 30,000, they wrote **23,319** and 22,620 (the target is 25,000), and refused the rest. Blocks fell behind: [the likely cause](executing.md#the-profile) is that a round is a block's execution and a round trip.

## More servers

Machines of one core in one site, with 2M rows and 200 rows a second. Verified queries a second, and their p99, for 8 s a figure:

| Offered to each | 4 servers | 12 servers | 12 servers and 12 mirrors |
|--:|--:|--:|--:|
| 1,100 | 4,387 (92) | 13,201 (96) | 26,365 (105) |
| 1,300 | 5,195 (82) | 15,580 (280) | 31,126 (103) |
| 1,500 | 6,019 (98) | 16,227 (8% failed) | 35,834 (234) |

That is within 10% of a straight line, but only the 12 reached their limit. **An earlier run, which rose to 1,500 each in 10 s, went far worse:**
32,820 from 24, 11,518 from 12, and 1,544 from 4, which then answered nothing at all while the load rose further. That collapse
is [mended](overload.md#a-crowd-of-new-phones).

![Twelve servers of one core](../docs/plots/wait-against-load.svg)

## Against the baselines

Twelve servers and the load on one quiet machine of 32 cores, old and new in turn, at 20,000 queries and 2,000 rows a second for 20 s. Nothing failed. The
[baselines](baseline.md) had no time readings, which is part of why the load now costs more.

| Work | Commit | Query p99 | Write p99 | Servers' CPU, s | Load's CPU, s |
|---|---|---|---|---|---|
| `baseline-1` | `cd21e62` | 154, 65, 68 | 713, 795, 976 | 259, 220, 222 | 132, 121, 122 |
| | `741e9bc` | **26, 26, 25** | 569, 656, 489 | 215, 217, 221 | 149, 145, 150 |
| `baseline-2` | `8d20f81` | 92, 68, 71 | 717, 765, 818 | 266, 248, 243 | 134, 135, 132 |
| | `741e9bc` | **30, 27, 29** | 636, 524, 742 | 220, 223, 221 | 155, 157, 153 |
| `baseline-2`, again | `8d20f81` | 109, 76, 101 | 945, 929, 953 | 262, 252, 250 | 134, 137, 137 |
| | `2ddc5ef` | **24, 25, 28** | 483, 554, 710 | 190, 195, 213 | 156, 160, 171 |

```sh
troth bench --work baseline-2 --rows 2000000 --seconds 20 --queries-per-s 20000 --rows-per-s 2000
```

With Openhand's own work at those rates, `0bceb50` against `742e414` gave no clear result, since both machines were disturbed. Query p99:

| | `742e414` | `0bceb50` |
|---|---|---|
| On one machine | 507, 70, 33 | **342, over 1% failed, 866** |
| On another, for 15 s | 26, 528, 58 | 59, 33, 32 |

Later, `2e36715` against `ae1a407`, for 15 s on a machine that was disturbed in the first pair:

| Queries a second | `ae1a407` | `2e36715` |
|---|---|---|
| 2,000 | 48, 4.9, 4.4 | 27, 4.5, 4.3 |
| 20,000 | over 1% failed, 58, 543 | 99, 70, 77 |

The phone's step changed no wait. At 20,000 queries and 2,000 rows a second, for 15 s, six runs each:

| | Query p99 | Write p99 |
|---|---|---|
| `5b2e5f9` | 25, 24, 26, 25, 29, 25 | 367, 463, 377, 403, **701**, 488 |
| `3e68f3a` | **56**, 25, 24, 30, 24, 26 | 475, 418, 438, 474, 466, 440 |

Three earlier pairs, against `960eb63`, had slower writes: 535, 612 and 569 against 370, 452 and 457.

## On a phone

In Chromium slowed 6 times, and for the first answer on a link of 150 ms and 1.6 Mbit/s.

| What | Target | Reached | |
|---|---|---|---|
| The package, with its wasm | 250 KB | **269** in Brotli | [download](2027-01-08-a-smaller-download.md) |
| A `page`, with its certificate | 15 ms | **17 to 22**, estimated from a busy machine, in a Web Worker | [worker](2027-01-05-verify-in-a-worker-and-in-batches.md) |
| The app's first answer, on a first visit | 3 s | 2.6, and at worst 2.9 | [app](app.md#the-first-answer) |
| The same on a return | 1 s | 0.9 to 1.0, but **a third took longer**, up to 1.2 | [app](app.md#the-first-answer) |

The download's test allows 285 KB. The JavaScript is 12 KB of it, and the rest is wasm. The first answers were timed with a download of at most 265 KB.

## Beside PostgreSQL and GroveDB

Queries for each second of the server's CPU, at 10M rows: the median of three runs at `71c8abc`, by `troth compare --rows 10000000`.
The setting is kind: one server, no writes, and all in memory. [The journal](peers.md) has the queries and the worse runs.

| Query | Troth | PostgreSQL | GroveDB | Target |
|---|--:|--:|--:|---|
| Q1: a month's large payments | 11,690 | 3,682 | 867 | 2 and 8 times theirs: met |
| Q2: any days and threshold | 4,991 | 1,514 | 183 | the same: met |
| Q3: a year's total | 32,113 | 23,611 | 24,268 | level with PostgreSQL: met |
| Q4: one row | 29,969 | 19,699 | 7,624 | the same: met |

At `2ddc5ef`, without GroveDB, the ratios to PostgreSQL were 2.8, 3.1, 1.1 and 1.8. Both ran quicker in that hour, and Q3 has little to spare.

## One database

`troth measure` runs one database with no cluster. It loads rows with the versions that blocks would have given them, and then runs blocks,
saves and verified queries at once: first at the peak's pace, and then with the writes flat out.

```sh
troth measure --rows 45000000 --ids random --load-into DIR       # also --schema FILE
scripts/capped 2925 DIR taskset -c 0-3 troth measure --from DIR --lap 30 --paced 3 --flat-out 2   # also --updates 50, --format json
```

- **The cost of a row** is the CPU and the device reads of the whole process, less those of the threads that make transactions and ask and verify
  queries. So it covers executing, hashing, freeing and saving. It leaves out signatures, HTTP, the block log and the kernel's own threads.
- **Writes are counted twice:** by the process (`written`), and by the device (`device`), which is right only if nothing else uses that device.
- **A run can be repeated** on one load, and goes on from the writes of the last. Many `--paced` laps make a soak.
- `--sql examples/openhand/audits.sql` also measures the replies to other audit questions.
- The load has no receipts, old headers or history, which a database that had really been written would hold.

`troth bench` reports its servers' CPU, reads and writes for each row too, with the queries' share included. Its replies are up to 2% smaller than these.

These figures are from 4 cores, with memory capped at 65 bytes a row, beside 4,167 queries a second. A range covers three runs, which at 45M rows were on
three different machines. The old store is that of `a1a0b63`. Figures in bold miss their target.

| | Target | Old store, 45M | 45M | 45M, random ids | 100M | 100M, random ids |
|---|--:|--:|--:|--:|--:|--:|
| Most rows a second, thousands | 10; 7 with random ids | 5.9 to 14.1 | 17.6 to 35.9 | 8.6 to 22.7 | 13.2 to 19.7 | 8.5 to 11.5 |
| CPU for a row, µs | 40% of the old | 168 to 254 | 64 to 106, or 38 to **42%** | 95 to 179, or 20 to 26% | 116 to 137 | 150 to 220 |
| Device writes, KB a row | 2.5 | 10.3 to 11.9 | 1.7 | **2.6** | 1.7 to 2.2 | **2.6 to 4.0** |
| Device reads, KB a row | 3 | 9.0 to 9.4 | 2.1 | **4.1** | 1.8 to **8.2** | 3.0 to **18.9** |
| A block of 1,250 rows at p99, ms | 150 | 56 to 279 | 32 to 95 | 54 to **240** | 120 to **179** | **163 to 441** |
| Disk after the load, bytes a row | 250 | 146 | 152 | 178 | 153 | 175 |

At 500M rows one database also kept pace with 5,000 rows a second, in runs of a minute.
The highest reads are from the first minute after a bulk load. Updates are the weak case: a load that is half updates takes 317 to 448 µs a row.
The journal has [the comparison with the old store](2027-01-05-segments-with-tails.md), with reply sizes, and
[larger sizes and longer runs](2027-01-05-the-segment-store-at-scale.md).
