---
area: runs
summary: The servers' load is unchanged, backups take longer, and a new client waits 2 s beside a silent server
---

# What the first fixes after 0bbf725c cost

Release builds of 0bbf725c and 0c1bd83b ran in turn, three times each, on an otherwise idle machine with 32 AMD EPYC cores and 128 GiB. All traffic was on loopback.

```sh
troth bench --servers 12 --tls --visits --rows 100000 --queries-per-s 3000 --rows-per-s 300 --seconds 25 --warm-up 5 --seed 1
```

| | Before | After |
|---|--:|--:|
| Failed requests, and wrong answers | 0 | 0 |
| Query p50, ms | 13.6, 13.8, 13.8 | 14.0, 14.0, 14.2 |
| Query p99, ms | 26.8, 27.0, 27.1 | 26.9, 27.1, 27.3 |
| Write p99, ms | 297, 298, 298 | 296, 297, 298 |
| Servers' CPU, s | 85.6, 91.7, 90.1 | 87.2, 89.0, 92.3 |

The machine was under 20% busy, so this says nothing of the peak. **The benchmark's visitors also share one survey of epochs,** where each real new client makes its own (G21). What a crowd of new clients now costs the servers is not measured.

The same runs timed these commands on four validators with 300,000 rows, in ms.

| | Before | After |
|---|--:|--:|
| A first `backup take` | 662, 482, 583 | 718, 726, 814 |
| An update with no row changed | 349, 459, 354 | 545, 704, 570 |
| A new home's first query, the median of 16 | 13, 17, 16 | 14, 16, 15 |
| The same with one validator paused | 14 to 20 in 34 tries, and about 320 in 14 | 2,013 to 2,024 in all 37 |

## Upgrades

An independent test of the merged fixes upgraded networks of ffd7f27f and 0bbf725c under writes, in turn and all at once, with old and new clients, mirrors and two changes of epoch. All 1,378 confirmed writes were kept.
It also sent about 2,000 writes beside 2,200 replies of `busy`, and none was falsely told to have failed. It found CD1 to CD3, and did not try the SDKs or TLS.

## A new client's first query and first write

Relays in front of four validators counted HTTP's bytes in both directions, without TLS. Each figure is from three runs of `troth sql` with a new home, on one row of two numbers.

| | Round trips of requests | Calls | Bytes |
|---|--:|--:|--:|
| A query at 0bbf725c | 1 | 1 | 1,102 |
| A query now | 1 | 5 | 1,991 |
| A write at 0bbf725c | 2 | 2 | 2,681 to 2,749 |
| A write now | 2 | 6 | 3,658 to 4,109 |

The further calls are the survey, one for each address, and they run beside the first request. The check of the catalogue adds none while the schema is the founding's.

## With the restart rule and rules 3

The first benchmark ran again in the same way, with both merged. No request failed, and no answer was wrong. The machine was again under 20% busy.

| | 0bbf725c | After |
|---|--:|--:|
| Query p99, ms | 26.4, 26.8, 26.6 | 26.6, 26.6, 26.7 |
| Write p50, ms | 164, 166, 167 | 166, 165, 166 |
| Write p99, ms | 293, 295, 295 | 297, 297, 295 |
| Servers' CPU, s | 76.6, 84.1, 82.9 | 83.2, 80.8, 85.6 |
