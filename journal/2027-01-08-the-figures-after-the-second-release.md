---
area: runs
summary: The servers take about two thirds of the first release's CPU; one run in three collapsed on a disturbed host
---

# The figures after the second release

`f40185e2` ran three times in turn with the first release, `ca92e14`, on an AMD EPYC virtual machine of 32 cores. Both were release builds without debug information, and each supplied its own load generator.
[Performance](2027-01-10-the-figures-of-earlier-builds.md#on-one-machine) has the commands. **The three goals of half the CPU were missed, and one run collapsed.** Two of the four ratios to PostgreSQL were met, within the noise.

## Every run

The runs are in the order in which they ran. *Withheld* is the time for which the machine's cores waited for its host during that part, loading included, in seconds summed over the cores (`steal` in `/proc/stat`). No answer was wrong.

| One machine | CPU, s | Queries a second | Rows a second | Query p99, ms | Write p99, ms | Failed | Withheld |
|---|--:|--:|--:|--:|--:|--:|--:|
| `ca92e14` | 270 | 16,674 | 4,991 | 31 | 383 | 0 | 1 |
| `f40185e2` | 181 | 16,660 | 5,030 | 34 | 434 | 0 | 1 |
| `ca92e14` | 281 | 16,679 | 5,035 | 33 | 399 | 0 | 14 |
| `f40185e2` | 184 | **2,461** | **3,733** | never | never | **441,842** | 679 |
| `ca92e14` | 296 | 16,644 | 4,964 | 505 | 721 | 0 | 154 |
| `f40185e2` | 200 | 16,658 | 4,987 | 90 | 526 | 0 | 46 |

Each of those was followed by the two runs below, in which no request failed.

| Build | A row, µs | Written for a row, bytes | Write p99, ms | Withheld | A capped query, µs | Its p99, ms | Withheld |
|---|--:|--:|--:|--:|--:|--:|--:|
| `ca92e14` | 177 | 2,808 | 350 | 0 | 319 | 28 | 0 |
| `f40185e2` | 119 | 3,495 | 407 | 0 | 221 | 32 | 0 |
| `ca92e14` | 197 | 2,922 | 367 | 1 | 324 | 28 | 0 |
| `f40185e2` | 115 | 3,615 | 403 | 47 | 291 | 36 | 10 |
| `ca92e14` | 215 | 2,857 | 374 | 9 | 398 | 31 | 2 |
| `f40185e2` | 112 | 3,166 | 402 | 0 | 198 | 32 | 0 |

A row's cost is from `troth bench --servers 4 --tls --ids random --rows 4000000 --queries-per-s 0 --rows-per-s 5000 --seconds 8`. Each build's capped network was founded once, so its three runs repeat one seed.
[`troth compare`](2027-01-10-the-figures-of-earlier-builds.md#beside-postgresql-and-grovedb) ran once, at the end, with 2 s withheld.

## What weakens these figures

- **The collapse is not explained.** The host withheld 679 of the 2,200 core-seconds of that run, from the load generator as well as from the validators. The first release never met so large a disturbance, so these runs cannot say whether it would have held.
  [An earlier trial](2027-01-08-the-figures-of-the-second-release.md#what-weakens-these-figures) also collapsed on a disturbed host. The run was not repeated, and its CPU time is left out of the ratio.
- **The host was busier during the first release's last round.** That flatters the median for a row, which is 58%. The quiet first pair gives 67%.
- **PostgreSQL was slower than last time** on the first two queries, by 8 and 13%. Against its earlier figures the ratios would be 3.89 and 4.81, and both would miss.
- **A write waits longer than in the first release,** by 51 and 57 ms at the p99 in the quiet pair.

## The figures that these replaced

These are of `9a11b0b9`, on another machine of the same kind.

| Measure | `9a11b0b9` | Beside it | Ratio |
|---|--:|--:|--:|
| CPU of four validators, s, beside `ca92e14` | 210, 221, 215 | 293, 295, 293 | 73% |
| A capped query, µs | 270, 291, 255 | 318, 379, 367 | 74% |
| A row, µs | 135, 157, 145 | 189, 208, 210 | 70% |
| A month's large payments, queries a second, beside PostgreSQL | 14,229 | 3,961 | 3.59 |
| Payments over any threshold | 6,053 | 1,526 | 3.97 |
| A year's total | 27,228 | 26,281 | 1.04 |
| One row | 24,231 | 17,991 | 1.35 |
