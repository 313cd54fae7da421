---
area: runs
summary: The servers take a third more CPU than 0.2.1's but carry real visitors, most waits without load are unchanged, and a backup's update is quicker
---
# The figures of 0.3.0

Release builds of b2d77047 and of 6d5503c6 (0.2.1) ran in turn on AMD EPYC virtual machines of 32 cores. Each supplied its own load generator, and every run drew a new seed. No compared answer was wrong in any run. Waits are in ms.

## The one-machine benchmark

    troth bench --servers 4 --tls --visits --think 500 --linger 500 --ids random --rows 8000000 --queries-per-s 16667 --rows-per-s 5000 --seconds 30

**The target of 140 s, which is half of ca92e14's CPU, is missed.** With the same kind of crowd, this build takes 241 and 251 s where 6d5503c6 takes 183 to 199. ca92e14 did not run, and took [270 to 296 s](2027-01-08-the-figures-after-the-second-release.md) on another day.

| Build and crowd | Round | Servers' CPU, s | Queries a second | Connections for a query | Query: p50, p99, worst | Write, p99 | Failed | Compared | The load's lateness, p99 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| b2d77047, real visitors | 1 | 268.2 | 16,583 | 0.200 | 14, 32, 128 | 456 | 0 | 941 | 6 |
| | 2 | 259.2 | 16,733 | 0.200 | 13, 30, 149 | 448 | 0 | 978 | 4 |
| | 3 | 258.8 | 16,709 | 0.200 | 13, 30, 161 | 445 | 0 | 952 | 4 |
| b2d77047, `--impatient` | 1 | 218.5 | **7,972** | 0.113 | never | 580 | **261,061** | 591 | 5,014 |
| | 2 | 250.8 | 16,654 | 0.200 | 13, 30, 167 | 447 | 0 | 1,022 | 3 |
| | 3 | 240.6 | 16,638 | 0.199 | 12, 29, 157 | 450 | 0 | 987 | 3 |
| 6d5503c6, `--surveys` | 1 | 234.3 | **5,452** | 0.580 | never | never | **352,966** | 371 | 6,922 |
| | 2 | 233.7 | **5,475** | 0.615 | never | never | **340,424** | 399 | 5,480 |
| | 3 | 200.0 | **7,997** | 0.559 | never | 605 | **260,875** | 548 | 5,026 |
| 6d5503c6, no surveys | 1 | 198.8 | 16,644 | 0.199 | 20, 42, 111 | 456 | 0 | 1,010 | 4 |
| | 2 | 195.6 | 16,682 | 0.200 | 18, 38, 143 | 453 | 0 | 1,032 | 3 |
| | 3 | 183.2 | 16,650 | 0.199 | 18, 37, 124 | 434 | 0 | 1,085 | 3 |

The host withheld 315, 318 and 4 s of CPU during the rounds of 6d5503c6, and 130, 1 and 2 s during those of b2d77047. A round also held the measures below.

**The four collapses do not show what the servers can carry.** In each, the load began requests at least 5 s late, which is how long it waits for a socket, and the machine was 51 to 73% busy. With surveys it also cut over 43,000 visits short.
So the one load process probably ran out of sockets. For `--impatient`, a stall of the host may have begun that, since this crowd grows while it waits. The cause was not traced, and the run was not repeated.
The CPU and the connections of those rows cover only the requests that were sent.

The two builds' loads differ in these ways.

- Only b2d77047's network keeps materialized views and packs its images. The share of each in the extra CPU was not measured here.
- Its [real visitors](2027-01-10-real-visitors.md) are mostly browsers, ask in turn, and have a publisher. Those of 6d5503c6 are always the impatient crowd of native clients.
- In a small trial, a write of its load made two calls where one of 6d5503c6 made one.

## One database

`troth measure --rows 8000000 --load-into db` ran on 8 cores, with sequential ids. Then `--from db --queries-per-s 0 --lap 5 --warm-up 1 --paced 2` ran on 4 cores, at about 4,870 rows a second. The views were named with `--schema`.

| | 6d5503c6 | b2d77047 | With the default views |
|---|--:|--:|--:|
| Thousands of rows loaded a second | 542, 575, 596 | 521, 514, 522 | 421, 438, 389 |
| The load's CPU, s | 80, 75, 73 | 98, 100, 99 | 120, 114, 129 |
| Bytes a row after it | 242 | 110 | 110 |
| A written row's CPU, µs | 92, 96, 95 | 110, 99, 103 | 143, 118, 149 |
| Its bytes written to the device | 2,754, 2,806, 2,742 | 2,766, 2,695, 2,758 | 3,256, 3,285, 3,265 |

## The wait without load

`scripts/sites --seconds 10 --rows 200000` ran b2d77047. `paused --sites 3` and `site` ran side by side, three times. `silent --sites 3` lacked nftables there, so its three runs were made side by side on a second machine. No request failed.

| | Open, p99 | New, p99 | New, worst | Write, p99 |
|---|--:|--:|--:|--:|
| Three sites, before the pause | 77, 76, 73 | 185, 182, 181 | 191, 188, 187 | 599, 596, 622 |
| The fault's first seconds | 550, 550, 550 | 553, 552, 551 | 855, 556, 798 | 1,448, 1,306, 1,201 |
| Three paused | 146, 146, 146 | 254, 255, 255 | 256, 257, 257 | 775, 816, 798 |
| Three sites, before the silence | 76, 78, 78 | 192, 186, 184 | 199, 196, 207 | 616, 593, 622 |
| The fault's first seconds | 472, 473, 472 | 479, 482, 487 | 777, 781, 775 | 763, 791, 782 |
| Three silent to visitors | 96, 94, 90 | 510, 511, 520 | 796, 802, 813 | 822, 866, 826 |
| Four sites | 147, 146, 146 | 256, 253, 254 | 258, 255, 256 | 604, 593, 600 |
| The fault's first seconds | 552, 549, 551 | 552, 551, 553 | 797, 553, 851 | 1,369, 811, 791 |
| One site lost | 147, 146, 146 | 254, 255, 254 | 257, 256, 255 | 802, 785, 814 |

A publisher now reports a spread of over 100 ms as slowness, which delays hedges. That has not changed a fault's first seconds, whose p99 was 553 and 554 before.
The worst write p99 there was 2,022 before. It depends on whose turn it is to lead, so 1,448 is no gain.

**The row of silent servers is worse than before,** when it had 77, 482, 780 and 810. The load was 8 to 10 ms late in that phase, against 2 elsewhere, and the host withheld 73 s of CPU. No older build ran beside it, so the cause is not known.
That phase took 0.31 to 0.32 connections for a query, and a fault's first seconds 0.22 to 0.28. The others took 0.19 to 0.21.

## Copies

`scripts/upkeep copies --rows 12000000 --servers 1 --no-check` ran **once** for each build, side by side on 16 cores each. The rows had random ids and their history, and each copy had 4 cores, beside 5,000 writes and 2,000 queries a second.
The host withheld 476 s of CPU in 455 s. **Nothing was timed at 100M rows.**

| Seconds; seconds of CPU; MB fetched | 6d5503c6 | b2d77047 |
|---|--:|--:|
| A state sync | 83 | 115, of which 15 derived the views |
| A first backup | 137; 371; 7,080 | 158; 502; 5,350 |
| Its first update | 58; 172; 675 | 30; 96; 814 |
| The second | 52; 148; 305 | 11; 30; 197 |
| The third | Cut off by the run's limit of 450 s | 6; 14; 100 |
| The first backup's size, MB | 8,019 | 4,428 |

Each update fetches what was written during the step before, so a quicker one leaves less for the next. A sync and a first backup are slower than they were, and take 55% of the room.
With [about 100M index entries](2027-01-10-upkeep.md#an-independent-review), the sync made 0.9M a second against a target of 1M (*computed*).
