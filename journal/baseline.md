---
area: runs
summary: The two commits, and their figures, that later versions are measured against
---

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
the first was the load's own: it fails a request at once if 8,192 of its kind are waiting.
These runs cannot say what 12 servers of 4 cores each would carry.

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

## Since the baselines
Commit `12d8ae9` and baseline 2 took turns on one machine, with `--work baseline-2 --seconds 12`, so CPU compares only within
this section. A fifth of the later commit's queries carry a nonce and wait for a [time reading](current.md). Nothing
failed, no sampled answer was wrong or undecided, and no server stopped.

| Offered | Commit | Seed | Query wait | p99 with no nonce; with one | Write wait | CPU | Memory |
|--:|---|---|---|---|---|---|--:|
| 2,000 | baseline 2 | 2378820405 | 0.8 / 5.1 / 21 | | 173 / 308 / 342 | 36 + 10 | 425 |
| | | 3141635965 | 0.9 / 2.8 / 9 | | 171 / 303 / 347 | 32 + 11 | 430 |
| | | 925045405 | 1.0 / 3.5 / 11 | | 175 / 307 / 325 | 35 + 12 | 427 |
| | `12d8ae9` | 1764594615 | 1.1 / 12.1 / 20 | 3.2; 13.3 | 169 / 300 / 326 | 34 + 13 | 297 |
| | | 309662491 § | 1.1 / 12.2 / 20 | 3.3; 13.5 | 167 / 303 / 342 | 35 + 13 | 292 |
| | | 3852867583 | 1.0 / 11.9 / 16 | 3.0; 13.1 | 164 / 296 / 322 | 31 + 12 | 293 |
| 15,000 | baseline 2 | 3981538573 | 1.4 / 127 / 296 | | 266 / 651 / 800 | 142 + 64 | 1,051 |
| | | 2912830751 | 1.3 / 29 / 114 | | 244 / 583 / 740 | 121 + 63 | 1,029 |
| | | 4077022361 | 1.3 / 36 / 230 | | 240 / 655 / 832 | 119 + 62 | 1,041 |
| | `12d8ae9` | 278858747 | 1.6 / 47 / 212 | 45; 57 | 256 / 624 / 780 | 132 + 81 | 807 |
| | | 321886449 § | 4.0 / 78 / 210 | 74; 90 | 286 / 779 / 1,003 | 137 + 85 | 792 |
| | | 318976014 | 1.4 / 22 / 212 | 19; 27 | 239 / 677 / 862 | 119 + 72 | 805 |

§ The virtual machine's cores waited for their host ten times as long as in any other of these rounds.

- **Worse:** the query p99 at light load, 12 ms against 3.5. Queries with no nonce are as quick as before.
- **Worse:** the load's CPU, which includes the phones' checks, by 19% at light load and 29% at heavy (medians; not profiled).
  At heavy load, 20 to 85 answers in 180,000 came only after some server had failed or refused. The baseline counted none.
- **Better:** memory, by 31% and 23%.
- The servers' CPU, the heavy query p99 and the heavy write waits have overlapping ranges. Three runs cannot tell them apart.

### Towards the peak
Commit `795ddfa`, the default work (`openhand`, which adds the rule that no fund pays out more than it received), 2M rows, 12 s.
**No run was free of failures.** 25,000 queries a second were carried in the measured seconds of two runs out of three.

| Offered | Seed | Verified queries; rows | Failed queries; writes | Failed in warm-up | Query wait | Write wait | Late p99 | CPU | Memory |
|--:|---|---|---|--:|---|---|--:|---|--:|
| 25,000 | 1812369342 | 22,626; 2,486 | 24,095; 0 | 0 | 30 / ∞ | 431 / 1,306 / 1,792 | 278 | 199 + 114 | 915 |
| 25,000 | 4071515975 | 24,950; 2,504 | 0 | 1,766 | 6.1 / 140 / 471 | 346 / 1,000 / 1,296 | 31 | 177 + 116 | 892 |
| 25,000 | 751610294 | 24,933; 2,513 | 0 | 14,606 | 20 / 246 / 896 | 409 / 1,191 / 1,453 | 35 | 176 + 118 | 906 |
| 35,000 | 2966616954 | 23,076; 3,390 | 145,094; 0 | 28,667 | 310 / ∞ | 816 / 1,435 / 1,728 | 212 | 203 + 119 | 1,024 |
| 35,000 | 174530234 | 24,119; 3,538 | 134,586; 0 | 35,208 | 297 / ∞ | 791 / 1,791 / 2,138 | 213 | 202 + 125 | 1,016 |
| 35,000 | 927994739 | 25,746; 3,457 | 111,745; 0 | 27,225 | 260 / ∞ | 712 / 1,251 / 1,623 | 204 | 199 + 124 | 1,042 |
| 50,000 | 3535810939 | 22,979; 4,868 | 325,174; 1,782 | 123,216 | ∞ | 1,161 / ∞ | 202 | 214 + 122 | 1,122 |

As before, servers and load together used 24 to 28 of the 32 cores, and the first failure was always the load's own limit.
No sampled answer was wrong or undecided (479 to 994 were compared), and no server stopped.
