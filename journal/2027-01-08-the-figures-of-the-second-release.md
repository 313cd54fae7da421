---
area: runs
summary: The servers take 70 to 74% of the first release's CPU, where the goal was half; what weakens those runs, and the figures that they replaced
---

# The figures of the second release

`9a11b0b9` ran three times in turn with `ca92e14` and with baseline 1 (`cd21e62`), on an AMD EPYC virtual machine of 32 cores. All were release builds without debug information, and each supplied its own load generator.
[Performance](2027-01-10-the-figures-of-earlier-builds.md#on-one-machine) has the results. **The three goals of half the CPU, a mirror's scaling and the four ratios to PostgreSQL were all missed.**

## What weakens these figures

- **The host disturbed the second and third rounds.** During the one-machine benchmark the cores waited for it for 1, 22 and 8 s with this build, and for 0, 34 and 35 s with `ca92e14`.
  The quiet first pair gives 72% for that benchmark, 71% for a row, and 85% for a capped query, where the medians give 73, 70 and 74%.
- **The runs were short,** and the capped server's and the mirrors' repeated one seed. The others drew new seeds, except that the three runs at 45M rows shared a load.
- **The database had no time to settle.** Its reads for a row fell from 32 to 6 KB over three runs, and were probably still falling.
- **An earlier trial collapsed twice in three runs.** It ran the one-machine benchmark for 10 s on `d793fd32` with [cheaper misses](2027-01-08-cheaper-misses-under-the-cap.md), and answered 5,799, 8,002 and 16,665 queries a second.
  The cores waited for the host for 128, 99 and 56 s in those rounds. That build predates the last changes to overload.

## A mirror's cores

One mirror on 16 cores kept only 7.9 busy, while four mirrors on the same cores kept 12.2 busy under the same total load. So the limit is in the process or in how `wrk` drives it, and not only in the machine, as [we had guessed](2027-01-08-fewer-warmer-threads.md#a-mirrors-cores).
The balancer's choice of threads, the one task that hands out time readings, and the shared locks are the suspects. None was tested.

## The figures that these replaced

### On one machine

```sh
troth bench --servers 4 --tls --visits --think 500 --linger 500 --ids random --rows 8000000 \
    --queries-per-s 16667 --rows-per-s 5000 --seconds 30 --format json
```

Four validators and the load generator shared an otherwise idle AMD EPYC virtual machine with 32 cores and 128 GiB of memory. Each validator took as many queries as one of twelve does at the peak.
These are three runs of a release build, with all of Openhand's indexes. Troth 0.1.0, which has six indexes fewer, ran in turn with it.
**The median processor time is 70% of that release's, and the target is 50%.**

| Measure | Three runs | Troth 0.1.0 |
|---|--:|--:|
| Queries answered a second | 16,617 to 16,676 | 16,647 to 16,714 |
| Rows written a second | 4,972 to 4,997 | 4,998 to 5,014 |
| Failed requests | 0 | 0 |
| Query latency, p99 | 34 to 36 | 31 to 34 |
| Write latency, p99 | 413 to 423 | 384 to 398 |
| Processor time of the four validators together, in seconds | **203, 195, 192** | 287, 277, 273 |

*Earlier build.* With twelve validators on one machine, the median reply was 6,517 bytes for a `page` query and 2,603 bytes for one row.
The median query waited about 13 ms for other validators to sign the current time, which proves that the answer is recent. Between distant validators that step takes 21 to 95 ms.

### Beside PostgreSQL and GroveDB

```sh
troth compare --rows 10000000
```

*Earlier build.* Each figure is the number of queries for each second of the server's processor time, as the median of three runs. Troth, PostgreSQL 15 and GroveDB 3.1.0 took turns on one core of an idle AMD EPYC virtual machine.
The setting is favourable, with one server, no writes, and all 10M rows in memory.

| Query | Troth | PostgreSQL | GroveDB |
|---|--:|--:|--:|
| A month's large payments | 11,690 | 3,682 | 867 |
| Payments over any threshold in any range of days | 4,991 | 1,514 | 183 |
| A year's total | 32,113 | 23,611 | 24,268 |
| One row | 29,969 | 19,699 | 7,624 |

The targets are twice PostgreSQL and eight times GroveDB for the first two queries, and level with PostgreSQL for the others. In another run, without GroveDB, the ratios to PostgreSQL were 2.8, 3.1, 1.1 and 1.8.

### One database

*Earlier build, with the current design of the store.* [`troth measure`](../crates/lab/README.md#measuring-one-database) ran one database on 4 cores, with memory capped at 65 bytes a row, beside 4,167 queries a second.
Each range covers three runs, which at 45M rows were on three different machines.

| Measure | Target | 45M rows | 45M, random ids | 100M rows | 100M, random ids |
|---|--:|--:|--:|--:|--:|
| Most rows written a second, in thousands | 10, or 7 with random ids | 17.6 to 35.9 | 8.6 to 22.7 | 13.2 to 19.7 | 8.5 to 11.5 |
| Processor time for a row, µs | | 64 to 106 | 95 to 179 | 116 to 137 | 150 to 220 |
| Device writes for a row, KB | 2.5 | 1.7 | **2.6** | 1.7 to 2.2 | **2.6 to 4.0** |
| Device reads for a row, KB | 3 | 2.1 | **4.1** | 1.8 to **8.2** | 3.0 to **18.9** |
| Executing a block of 1,250 rows, p99 | 150 | 32 to 95 | 54 to **240** | 120 to **179** | **163 to 441** |
| Disk after the load, bytes a row | 250 | 152 | 178 | 153 | 175 |

The highest reads come from the first minute after a bulk load. At 500M rows, one database also kept up with 5,000 rows a second in runs of a minute.
Updates are the weak case: a load that is half updates takes 317 to 448 µs for a row.
These runs had only the three indexes that the benchmark's queries use. The next section has the cost of the others.
