---
area: runs
summary: An hour of the peak on 45M rows with their history, in which a row grew dearer
---

# An hour of the peak, with history

The target is an hour on 100M rows with their history, whose last ten minutes are as fast as the first. That needs about 85 GB of disk (*computed*), which we lacked. So one database of 0.2.0, built without LTO, ran once on 45M rows (*measured*).

```sh
troth measure --rows 45000000 --ids random --history --load-into DIR
scripts/capped 2925 DIR taskset -c 0-3 troth measure --from DIR --lap 60 --paced 60 --flat-out 0 --saves 0
```

**It kept the pace of 5,000 rows and 4,167 verified queries a second for 56 minutes, but a row grew about a quarter dearer.** It started in 6.0 s, and the file grew from 670 to 772 bytes a row.

| Minutes | Rows a second | CPU for a row, µs | For a query, µs | KB written for a row | KB read | Memory, MB |
|---|--:|--:|--:|--:|--:|--:|
| 1 to 10 | 4,998 | 162 | 187 | 4.3 | 4.9 | 2,230 |
| 11 to 20 | 5,000 | 171 | 202 | 5.0 | 5.3 | 2,317 |
| 21 to 30 | 5,000 | 186 | 213 | 6.5 | 6.7 | 2,407 |
| 31 to 40 | 5,000 | 201 | 214 | 7.3 | 8.3 | 2,432 |
| 41 to 50 | 5,000 | 211 | 233 | 7.6 | 8.9 | 2,427 |
| 51 to 56 | 5,000 | 191 | 207 | 7.9 | 9.0 | 2,430 |
| 57 to 60 | 3,776 | 185 | 192 | 7.7 | 9.2 | 2,433 |

The cap stayed the same while the rows grew to 63M, so it fell from 65 to 46 bytes a row. The disk's traffic for a row nearly doubled, and levelled off after about 40 minutes. Tails that no longer fit in memory are the likely cause, which we did not test.

The machine's other cores and its disk were busy throughout. In the last four minutes a build of ours took the run's own cores, so those say nothing about the database. The writes also fell behind in minutes 26 and 27, for a cause that we did not find, and had caught up by minute 29.
