---
area: runs
summary: A profile-guided build takes 75% of 0.3.0's CPU in the one-machine benchmark, a plain one took 84% and 106%, and the cost of a query with capped memory was not measured
---
# The speed beside 0.3.0

Release builds of f990c694 (0.3.0) and f865e45e took turns on a quiet machine of 32 cores. f865e45e was built plainly, and by [`scripts/build-optimised`](2027-01-10-profile-guided-release.md), which trained beside other builds of a lower priority.
Each build supplied its own load generator, and every run drew a new seed. Waits are in ms.

## The one-machine benchmark

    troth bench --servers 4 --tls --visits --think 500 --linger 500 --ids random --rows 8000000 --queries-per-s 16667 --rows-per-s 5000 --seconds 30

**The profile-guided build meets the goal of four fifths of 0.3.0's CPU, with 75% at the median. The plain build does not.** Round by round, the first took 73, 81 and 73%, and the second 84 and 106%. Both miss the target of 140 s.
Every answer was verified, no request failed, and no compared answer was wrong.

| Build | Round | Servers' CPU, s | Queries a second | Query: p50, p99, worst | Write, p99 | Compared | The load's lateness, p99 |
|---|--:|--:|--:|--:|--:|--:|--:|
| 0.3.0 | 1 | 284.3 | 16,675 | 14, 34, 114 | 481 | 961 | 5 |
| | 2 | 268.8 | 16,561 | 14, 36, 161 | 488 | 981 | 6 |
| | 3 | 279.2 | 16,699 | 19, **198**, 843 | 779 | 1,001 | 85 |
| Plain | 1 | 238.3 | 16,750 | 13, 35, 101 | 410 | 959 | 5 |
| | 2 | **285.8** | 16,527 | 141, **795**, 2,871 | 1,008 | 998 | 269 |
| Profile-guided | 1 | 208.4 | 16,670 | 13, 31, 86 | 404 | 986 | 5 |
| | 2 | 217.5 | 16,730 | 13, 33, 90 | 404 | 969 | 5 |
| | 3 | 203.0 | 16,638 | 13, 32, 97 | 403 | 976 | 5 |

The plain build's third run was left out for lack of time. The host withheld 5, 34 and 87 s of CPU in the rounds of 0.3.0, and 12, 197 and 14 s in those of the other two together.
That probably explains the two slow runs, in which the load was late too, but neither was repeated. 0.3.0 took [259 to 268 s](2027-01-10-the-figures-of-0-3-0.md) on another machine.

## One query through each interface

One validator with TLS held 200,000 rows. Each figure is the wall time of a new client process, in ms, with a home that had been used before. The proxy was already running.
The small query asks for one row by its id, and is the median of five. The large one asks for five columns of 20,000 rows, and is the median of three. All four interfaces gave the same ids and amounts. JavaScript and Python have no profile-guided build, so only their server differs in the last column.

| Interface and query, by round | 0.3.0 | Plain | Profile-guided |
|---|--:|--:|--:|
| `troth sql`, small | 8, 10, 9 | 9, 10 | 19, 9 |
| `troth sql`, large | 39, 44, 47 | 40, 51 | 53, 42 |
| psql through the proxy, small | 35, 37, 36 | 37, 51 | 46, 38 |
| psql through the proxy, large | 108, 109, 93 | 100, 118 | 140, 97 |
| JavaScript in Node, small | 248, 262, 274 | 274, 325 | 296, 263 |
| JavaScript in Node, large | 396, 423, 383 | 377, 474 | 567, 401 |
| Python, small | 114, 135, 115 | 125, 127 | 138, 131 |
| Python, large | 370, 389, 382 | 374, 381 | 489, 394 |

No interface is quicker. Each new build had one round like those of 0.3.0 and one slower round, so these runs cannot rule out a small loss.

## A query with capped memory was not measured

The goal was 220 µs, against 297. `scripts/measure-server capped` gave no figure for any build, on 45M rows that 0.3.0 had loaded.
Our wrapper had saved the seed with a newline, which the load of 0.3.0 refused. The new builds each had a copy of the folder, made by `cp -a`, and all five of their runs were stopped after 150 s. Their servers' logs were not kept.
The likely cause is the guard against restored disks. In a small trial afterwards, a lone validator waited on such a copy, in 0.3.0 too, and was ready at once on a folder that had not been copied. So let all builds take turns on one folder.
