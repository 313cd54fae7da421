---
area: runs
summary: Bytes of each class of reply at 8M and 100M rows, also under attack; disk and memory
---

# Reply sizes, disk and memory

One server's database, without a cluster, at commit `8d20f81`: one run at each size, on a quiet machine of 32 cores. All
figures are *measured*. Every answer was verified.

```sh
/usr/bin/time -v troth measure --rows 8000000 --seed 1938063678                    # 31 s
/usr/bin/time -v troth measure --rows 100000000 --questions 5000 --seed 963037980  # 224 s, and 38 GB of TMPDIR
```

## Ordinary questions
**All six classes keep within their limits, at both sizes.** Bytes are the whole reply, with header and certificate, and
120 counted for HTTP's head. The *result* is 27 bytes and the memo for each row returned. Each reply is divided by its own
limit, and the share is the p99 of that; for `free` it is the worse of the median's and the p99's.

| Class | Limit at p99 | 8M: p50 | p99 | Share | 100M: p50 | p99 | Share |
|---|---|--:|--:|--:|--:|--:|--:|
| page | 1.1 × result + 4,500 | 8,757 | 9,462 | 86% | 9,085 | 10,035 | 92% |
| mine | 1.1 × result + 3,500 | 7,782 | 8,065 | 80% | 8,090 | 8,352 | 82% |
| free | 48,000; at the median, 1.1 × result + 6,000 | 9,372 | 38,240 | 80% | 10,248 | 40,731 | 85% |
| total | 3,000 | 2,015 | 2,018 | 67% | 2,185 | 2,200 | 73% |
| row | 3,000 | 2,096 | 2,116 | 71% | 2,247 | 2,300 | 77% |
| whole | 1.1 × result + 3,000 | 28,344 | 842,531 | 88% | 26,132 | 883,950 | 90% |

Three more seeds at 8M gave shares within 4 points of these; `page`, the closest to its limit, reached 90%.

## After a writer has deepened the paths
A charity picks one of its large payments, and for each bit of each key column writes a row that differs from it in that
bit alone. We ask one question of each class about that payment, before and after. These are the bytes *beyond* the result.
The two sizes have different payments, and a 0 means that the reply was no larger than its nominal result.

| Class | 8M: before | after | 100M: before | after | Within the ordinary limit? |
|---|--:|--:|--:|--:|---|
| page | 3,092 | 6,242 | 3,561 | 7,039 | **no** |
| mine | 1,896 | 5,953 | 2,187 | 6,375 | **no** |
| free | 5,051 | 8,731 | 2,743 | 7,269 | at p99, but not at the median |
| total | 2,017 | 5,050 | 2,191 | 5,153 | **no** |
| row | 1,996 | 3,752 | 2,145 | 3,786 | **no** |
| whole | 0 | 3,462 | 42 | 3,858 | only if the result is over 9 KB |

So a writer can add 1.6 to 4.5 KB to the questions about a row of its choice; with another seed at 8M, it added 5.2 KB to
`free`. That is one attack on one row, and not a bound: a question about a range has many edges, each of which could be
deepened, and keys of text can go deeper than Openhand's, which have a fixed width.

## Disk and memory

| | 8M | 100M | Target |
|---|--:|--:|---|
| Tables and indexes, just after the load, bytes a row | 194 | 195 | 250 |
| Most disk used during the run, GB | 2.9 | 37.4 | |
| Peak memory of the bulk load, GB | 1.02 | 1.04 | bounded |
| Peak memory of the whole run, with a cache of 512 MiB, GB | 1.51 | 1.85 | |
| Bulk load on 32 cores, rows a second | 622,865 | 549,790 | see [baseline.md](baseline.md) |

Memory is the resident set, without the page cache; the load's is the process's `VmHWM` when the load ended.

## Not measured
History, receipts and the log on disk; replies that carry a nonce; 500M rows; and blocks at 100M rows on 4 cores with
memory capped. On 32 cores with no cap, such a block took 137 ms to execute and hash, and 78 ms to save.
