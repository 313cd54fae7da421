# The baselines

Later versions are measured against these two commits. All figures are *measured*, on a quiet virtual machine of 32 cores
(AMD EPYC) that ran all 12 servers and the load, over loopback. Every run that was made is listed.
[benchmark.md](benchmark.md) says how the benchmark measures, and what it leaves out.

| Baseline | Commit | Work |
|---|---|---|
| 1 | `cd21e62` | `baseline-1`: `row` and `whole` |
| 2 | `8d20f81` | `baseline-2`: all six classes |

## To repeat them
Add `--seed` to repeat one run exactly. Waits depend on the machine, so run the old commit again beside the new one.

```sh
cargo build --release --bin troth && PATH=$PWD/target/release:$PATH
work=baseline-2 rate=15000
troth bench --work $work --format json                              # light load
troth bench --work $work --format json --rows 2000000 --seconds 20 \
    --queries-per-s $rate --rows-per-s $((rate / 10))               # heavy load; up to 11 GB of TMPDIR
taskset -c 0-3 troth measure --rows 8000000                         # blocks
taskset -c 0-7 troth measure --rows 8000000 --questions 0 --saves 1 # bulk load
```

Waits are in ms, as p50 / p99 / worst. CPU is in seconds over the measured time, for all servers + for the load. Memory
and disk are the most of any one server, in MB. In every run, no sampled answer was wrong or undecided (365 to 1,006 were
compared), and no server stopped.

## Light load
The defaults: 1M rows, 2,000 queries and 200 rows a second, 30 s. Nothing failed.

| Baseline | Seed | Query wait | Write wait | Header age p99 | CPU | Memory | Disk |
|---|---|---|---|--:|---|--:|--:|
| 1 | 2558899917 | 0.6 / 4.9 / 33 | 170 / 304 / 348 | 283 | 81 + 21 | 529 | 253 |
| 1 | 339719585 | 0.7 / 4.9 / 15 | 174 / 305 / 348 | 283 | 81 + 23 | 514 | 253 |
| 1 | 4114179597 | 0.6 / 4.5 / 13 | 173 / 304 / 356 | 281 | 78 + 22 | 515 | 256 |
| 2 | 2534686664 | 0.8 / 2.7 / 12 | 168 / 301 / 339 | 277 | 76 + 26 | 517 | 254 |
| 2 | 2027225517 | 0.9 / 3.5 / 12 | 173 / 308 / 363 | 287 | 83 + 28 | 509 | 252 |
| 2 | 3432296894 | 0.9 / 3.0 / 11 | 175 / 301 / 353 | 279 | 80 + 27 | 519 | 254 |

## Heavy load
2M rows, 20 s, one write for ten queries. We began at Openhand's peak and stepped down until nothing failed.
**Neither baseline carries the peak on this one machine.** Baseline 2 carried 15,000 queries and 1,500 rows a second three
times out of three. Baseline 1 carried 17,500 and 1,750 in the measured seconds of three runs, one of which had failures
in its warm-up. ∞ means that failures reach that percentile.

| Baseline | Offered | Seed | Verified queries; rows | Failed queries; writes | Failed in warm-up | Query wait | Write wait | Header age p99 | Late p99 | CPU | Memory |
|---|--:|---|---|---|--:|---|---|--:|--:|---|--:|
| 1 | 50,000 | 1748353276 | 18,216; 4,771 | 632,880; 7,830 | 169,573 | ∞ | 910 / ∞ | 1,991 | 390 | 379 + 145 | 1,431 |
| 1 | 35,000 | 1453352320 | 29,712; 3,487 | 103,768; 0 | 15,096 | 199 / ∞ | 546 / 1,622 / 2,107 | 1,425 | 242 | 315 + 201 | 1,273 |
| 1 | 25,000 | 3126387354 | 25,004; 2,501 | 0 | 0 | 2.4 / 129 / 697 | 314 / 1,053 / 1,305 | 1,023 | 26 | 268 + 160 | 1,157 |
| 1 | 25,000 | 2177920547 † | 22,320; 2,504 | 51,658; 0 | 10,016 | 212 / ∞ | 528 / 1,338 / 1,904 | 1,264 | 263 | 271 + 167 | 1,171 |
| **1** | **17,500** | 445050506 | 17,452; 1,770 | 0 | 0 | 1.1 / 66 / 492 | 273 / 885 / 1,085 | 898 | 10 | 220 + 116 | 1,084 |
| **1** | **17,500** | 1195832988 ‡ | 17,484; 1,770 | 0 | 5,612 | 1.1 / 80 / 377 | 279 / 738 / 982 | 711 | 13 | 239 + 116 | 1,109 |
| **1** | **17,500** | 684122809 ‡ | 17,507; 1,729 | 0 | 0 | 1.0 / 43 / 394 | 263 / 686 / 949 | 664 | 12 | 213 + 115 | 1,080 |
| 2 | 50,000 | 3637936136 | 23,233; 4,849 | 539,415; 2,760 | 114,057 | ∞ | 741 / ∞ | 1,746 | 317 | 365 + 173 | 1,428 |
| 2 | 35,000 | 3004764539 | 27,451; 3,435 | 145,679; 0 | 10,680 | 225 / ∞ | 573 / 1,563 / 1,890 | 1,426 | 273 | 333 + 195 | 1,283 |
| 2 | 25,000 | 1966311157 | 25,044; 2,512 | 0 | 2,493 | 14 / 247 / 816 | 343 / 918 / 1,210 | 853 | 49 | 301 + 181 | 1,178 |
| **2** | **15,000** | 2054738284 | 15,036; 1,476 | 0 | 0 | 1.3 / 34 / 180 | 247 / 564 / 762 | 537 | 9 | 197 + 101 | 1,014 |
| **2** | **15,000** | 4035267060 | 15,029; 1,505 | 0 | 0 | 1.4 / 45 / 203 | 257 / 741 / 877 | 699 | 12 | 211 + 109 | 1,056 |
| **2** | **15,000** | 2892589306 | 14,985; 1,495 | 0 | 0 | 1.2 / 30 / 99 | 244 / 683 / 834 | 655 | 7 | 198 + 104 | 1,017 |

† The virtual machine's cores waited for their host four times as long as in any other round.
‡ On a second machine of the same kind.

**What was the limit?** The cores that servers and load shared. From 35,000 up, the two together used 26 to 27 of the 32,
the servers 61% to 72% of that, and the load itself began requests 240 to 390 ms late at p99. In every run with failures,
the first was the load's own: at these commits it fails a request at once if 8,192 of its kind are waiting. Later commits
allow more, so counts of failures do not compare. These runs cannot say what 12 servers of 4 cores each would carry.

## One database
Commit `8d20f81`, 8M rows. A block is 5,000 one-row transactions; times are the median of 20 blocks, and the worst.

| Cores | Seed | Executed and hashed, ms | Its share of a save, ms | Together | Bulk load, rows a second |
|--:|---|---|---|--:|--:|
| 4 | 3658417614 | 155 (206) | 62 (66) | 217 | 492,065 |
| 4 | 1718947624 | 134 (209) | 57 (62) | 191 | 478,557 |
| 4 | 1348999594 | 162 (236) | 60 (68) | 222 | 446,380 |
| 8 | 748135194 | | | | 595,471 |
| 8 | 2561254110 | | | | 642,237 |
| 8 | 796284208 | | | | 613,259 |

**A block misses its target** of 150 ms on 4 cores, executed, hashed and stored. The bulk load meets its target of 500,000
rows a second on 8. Bytes, disk and memory are in [reply-sizes.md](reply-sizes.md).
