---
area: runs
summary: A check of the promises from outside, before the first release
---

# The check of the promises, after the fixes

The check was made twice. [The second check](#the-second-check), at the end of this entry, has the latest results: only the open bugs L1 and L2 broke a promise.

The first time, an independent reviewer, who wrote none of the fixes, ran [the check](../promise-check/README.md) against [the list of promises](../promise-check/PROMISES.md). No run broke a promise.
All 1,144,359 answers were right, and all 226,382 confirmed writes were kept. The 42 runs had 185 faults, 550 power cuts of single machines, 128 replaced disks and 32,957 lies.

Fixes were still arriving, so four commits were checked. **Only 14afcee had every general scenario.** The later ones had a few, chosen for what had changed.
Each run is listed below, with a new seed, and none was repeated on the same commit. Two ran at a time, on a machine that was busy with other work.

**Not run:** `near-capacity` and `slowest-server`, whose bugs P2 and P3 were still open, and `--without-syncs`. Each power cut did lose its unsynced test file.


## The checker itself

- `selftest` caught all 22 doctored records. The changes of format needed no change to `wire.py`.
- `scripts/check-promises` installed its missing tools and built Troth. Its step that installs Rust was not tried.
- The fixes changed one line of the checker. `two-histories` now vouches for the restored servers, which would otherwise refuse to make a second history. The clients are judged as before.
- **The fix of K3 had made the restores milder without touching the checker.** It records each vote beside `data`, and the checker replaced only `data`, so that record outlived every lost disk and met no power cut.
  `power-folders`, `lost-folders`, `restored-folder` and `empty-folders` now reach it. All four held. The logs of `power-folders` show that only the three replaced disks, and none of its 160 power cuts, made a server sit rounds out.
- Every test that the checker's README names exists. Promises 21, 22, 36 and 63 have no test of their whole claim, and it names the nearest.

## What held, but slowly

- In `trimmed-logs` the chain stood still for 61 s, of the 90 s allowed. The server that was needed waited 36 s before it turned to a state sync, and that waited 20 s for a new block.
- In `slow-disks`, syncs of 300 ms on four servers left 10 blocks in 40 s. Every request still finished within its 30 s.
- At five times the load, all machines were current again 38 s after a power cut.

## The runs

| Commit | Scenario | Seed | Faults | Answers | Confirmed writes | Result |
|---|---|--:|--:|--:|--:|---|
| 14afcee | `restored-voter` | 141391 | 1 | 7,209 | 1,175 | held |
| 14afcee | `two-histories` | 353151 | 1 | 0 | 0 | held |
| 14afcee | `files` | 86848 | 0 | 3,579 | 882 | held |
| 14afcee | `selftest` | 514941 | 2 | 14,566 | 2,887 | held |
| 14afcee | `restored-folder` | 309729 | 1 | 7,630 | 1,232 | held |
| 14afcee | `trimmed-logs` | 651582 | 5 | 13,683 | 3,172 | held |
| 14afcee | `disks` | 328354 | 9 | 65,256 | 14,881 | held |
| 14afcee | `strict-after-clocks` | 682677 | 2 | 4,105 | 1,155 | held |
| 14afcee | `proxy-statements` | 994044 | 0 | 1,042 | 236 | held |
| 14afcee | `damaged-imports` | 882732 | 0 | 4,634 | 991 | held |
| 14afcee | `power-folders` | 725247 | 9 | 37,357 | 8,215 | held |
| 14afcee | `sync-liars` | 170155 | 2 | 3,256 | 710 | held |
| 14afcee | `doled-blocks` | 735944 | 1 | 5,773 | 1,362 | held |
| 14afcee | `hidden-writes` | 847147 | 1 | 4,585 | 1,021 | held |
| 14afcee | `lost-folders` | 237194 | 7 | 52,412 | 11,605 | held |
| 14afcee | `interrupted-imports` | 588845 | 6 | 15,982 | 3,112 | held |
| 14afcee | `storm` | 914793 | 4 | 43,772 | 7,965 | held |
| 14afcee | `proxy-faults` | 287694 | 6 | 15,647 | 3,013 | held |
| 14afcee | `capped-memory` | 171559 | 3 | 13,659 | 2,976 | held |
| 14afcee | `crashes` | 959749 | 11 | 43,865 | 9,883 | held |
| 14afcee | `partitions` | 476110 | 9 | 48,927 | 9,507 | held |
| 14afcee | `twins` | 684934 | 7 | 58,746 | 6,500 | held |
| 14afcee | `clocks` | 24378 | 13 | 55,690 | 15,092 | held |
| 14afcee | `quick --load 5` | 180971 | 8 | 135,683 | 10,903 | held |
| 14afcee | `power` | 725805 | 9 | 35,997 | 7,991 | held |
| 14afcee | `absence` | 465106 | 7 | 69,060 | 13,574 | held |
| 14afcee | `rot` | 618261 | 16 | 82,461 | 21,667 | held |
| 81765c8 | `slow-import` | 995844 | 0 | 8,282 | 1,982 | held |
| 81765c8 | `hidden-writes` | 116461 | 1 | 4,432 | 983 | held |
| 81765c8 | `slow-disks` | 961145 | 4 | 22,034 | 2,037 | held |
| 81765c8 | `capped-memory` | 579860 | 3 | 14,210 | 3,152 | held |
| 81765c8 | `restored-folder` | 439999 | 1 | 7,704 | 1,254 | held |
| ee2ea20 | `old-disks` | 304524 | 1 | 15,489 | 3,569 | held |
| ee2ea20 | `empty-disks` | 175774 | 1 | 10,240 | 2,052 | held |
| ee2ea20 | `lost-folders` | 758826 | 7 | 56,290 | 11,932 | held |
| ee2ea20 | `fast-clocks` | 942134 | 1 | 4,032 | 1,577 | held |
| ee2ea20 | `restored-folder` | 838367 | 1 | 16,233 | 3,460 | held |
| ee2ea20 | `empty-folders` | 112548 | 1 | 11,051 | 2,048 | held |
| ee2ea20 | `clocks` | 223327 | 13 | 63,049 | 15,790 | held |
| ee2ea20 | `strict-after-clocks` | 546966 | 2 | 5,823 | 1,589 | held |
| e46c080 | `greedy-member` | 46546 | 1 | 13,342 | 3,080 | held |
| e46c080 | `quick` | 402682 | 8 | 47,572 | 10,170 | held |

`two-histories` records no load. The counts leave out the rows that scenarios of imports, the proxy and hostile members judge themselves.

## The second check

Another independent reviewer repeated the check after the trimming of logs, the changes to state sync, the quotas, the reserve of memory, and the fixes for lost disks and clocks. The checker was not changed.
Every scenario ran at least once, and **50 of the 55 runs held. The other 5 were all the runs of `near-capacity` and `slowest-server`, which broke promise 10** through the open bugs L1 (P2) and L2 (P3).
All 1,542,606 answers were right, and all 291,075 confirmed writes were kept. The runs had 240 faults, 771 power cuts of single machines, 182 replaced disks and 37,489 lies. `selftest` caught all 22 doctored records.

Three builds were checked, and no one of them had every scenario. b985cd2 is not in the history: it was 42ae74c merged with the fixes that were then under review. e2e30c4 has all of those, and a few later ones in the client and the proxy.
Three or four runs shared a busy machine. `--without-syncs` was not run.

### What broke

- **`slowest-server` (L2).** In each run, 12 requests failed, all from clients that reach only a slow server. Those servers fell 47 s behind in one run, and 31 s in the other. Clients that reach all servers had no failure.
- **`near-capacity` (L1).** At b985cd2, 3,556 of 21,119 queries timed out, and at e2e30c4 4,651 of 17,283. With all twelve servers back, 92% and 96% still failed.
  A third run, at e2e30c4 on cores of its own and a quiet machine, lost 4,967 of 15,911.
- **In both runs at e2e30c4 the collapse began before any server was killed,** once visitors knew all twelve. By the scenario's measure the links were then only 56% busy.
  In the third run the median query took 20 s, its timeout, from 12 s before the kill. In the run at b985cd2 it took 0.02 s until the kill. So L1 needs no crash.
  This was not traced, and three runs cannot tell chance from a regression. The links' limits differed a little: 86 packets a second at b985cd2, and 85 and 79 at e2e30c4.

### What held, but slowly

- With four empty disks, all machines were current 25 to 28 s after the restart. About 60 requests of clients that reach all servers timed out in each run, which is allowed beyond f faults.
- At five times the load, all machines were current again 45 s after a power cut.
- In `slow-disks`, the slowest request of a client that reaches all servers took 19 s, of the 30 s allowed.

### The runs of the second check

| Commit | Scenario | Seed | Faults | Answers | Confirmed writes | Result |
|---|---|--:|--:|--:|--:|---|
| 5b12502 | `sync-liars` | 702552 | 2 | 3,872 | 875 | held |
| 5b12502 | `trimmed-logs` | 238225 | 5 | 13,521 | 3,071 | held |
| 5b12502 | `disks` | 674434 | 9 | 56,899 | 13,153 | held |
| 5b12502 | `absence` | 255271 | 7 | 63,276 | 13,325 | held |
| 5b12502 | `doled-blocks` | 175034 | 1 | 5,974 | 1,352 | held |
| 5b12502 | `capped-memory` | 92813 | 3 | 13,510 | 2,946 | held |
| 5b12502 | `lost-folders` | 409650 | 7 | 60,994 | 13,020 | held |
| 5b12502 | `rot` | 220881 | 16 | 79,396 | 18,658 | held |
| 5b12502 | `partitions` | 367100 | 9 | 57,164 | 10,719 | held |
| 5b12502 | `interrupted-imports` | 95908 | 6 | 16,323 | 3,158 | held |
| 5b12502 | `two-histories` | 12001 | 1 | 0 | 0 | held |
| 5b12502 | `twins` | 325257 | 7 | 60,523 | 6,510 | held |
| 5b12502 | `files` | 923070 | 0 | 3,439 | 775 | held |
| 5b12502 | `proxy-faults` | 355460 | 6 | 15,326 | 3,059 | held |
| 5b12502 | `empty-folders` | 930631 | 1 | 11,077 | 2,110 | held |
| 5b12502 | `storm` | 306644 | 4 | 47,252 | 9,374 | held |
| 5b12502 | `power-folders` | 899198 | 9 | 40,466 | 8,534 | held |
| 5b12502 | `proxy-statements` | 117148 | 0 | 1,050 | 236 | held |
| 5b12502 | `hidden-writes` | 636801 | 1 | 4,814 | 1,083 | held |
| b985cd2 | `hidden-writes` | 425124 | 1 | 4,817 | 1,057 | held |
| b985cd2 | `greedy-member` | 751350 | 1 | 13,585 | 3,064 | held |
| b985cd2 | `slow-disks` | 184044 | 4 | 22,435 | 2,044 | held |
| b985cd2 | `clocks` | 704550 | 13 | 69,233 | 16,691 | held |
| b985cd2 | `proxy-statements` | 631867 | 0 | 929 | 196 | held |
| b985cd2 | `old-disks` | 141720 | 1 | 16,885 | 3,572 | held |
| b985cd2 | `fast-clocks` | 150077 | 1 | 4,983 | 1,634 | held |
| b985cd2 | `doled-blocks` | 207663 | 1 | 5,879 | 1,409 | held |
| b985cd2 | `crashes` | 262715 | 11 | 56,349 | 11,181 | held |
| b985cd2 | `restored-folder` | 90955 | 1 | 17,980 | 3,499 | held |
| b985cd2 | `slow-import` | 556430 | 0 | 10,416 | 2,344 | held |
| b985cd2 | `empty-disks` | 892086 | 1 | 11,334 | 2,009 | held |
| b985cd2 | `strict-after-clocks` | 777813 | 2 | 6,237 | 1,691 | held |
| b985cd2 | `damaged-imports` | 657791 | 0 | 4,782 | 1,065 | held |
| b985cd2 | `trimmed-logs` | 519225 | 5 | 14,257 | 3,233 | held |
| b985cd2 | `capped-memory` | 218556 | 3 | 10,928 | 2,412 | held |
| b985cd2 | `slowest-server` | 345977 | 2 | 15,355 | 3,599 | **broke 10** |
| b985cd2 | `lost-folders` | 662258 | 7 | 56,857 | 11,523 | held |
| b985cd2 | `sync-liars` | 913670 | 2 | 3,838 | 932 | held |
| b985cd2 | `near-capacity` | 515002 | 4 | 17,591 | 0 | **broke 10** |
| e2e30c4 | `disks` | 236710 | 9 | 53,793 | 11,824 | held |
| e2e30c4 | `crashes` | 33367 | 11 | 52,609 | 10,667 | held |
| e2e30c4 | `clocks` | 275764 | 13 | 71,730 | 16,437 | held |
| e2e30c4 | `storm` | 202823 | 4 | 52,254 | 9,818 | held |
| e2e30c4 | `power-folders` | 938435 | 9 | 36,127 | 6,774 | held |
| e2e30c4 | `selftest` | 721611 | 2 | 18,066 | 3,385 | held |
| e2e30c4 | `quick --load 5` | 994620 | 8 | 139,672 | 12,217 | held |
| e2e30c4 | `old-disks` | 922967 | 1 | 17,049 | 3,656 | held |
| e2e30c4 | `restored-voter` | 754029 | 1 | 17,766 | 3,356 | held |
| e2e30c4 | `greedy-member` | 166046 | 1 | 13,366 | 3,054 | held |
| e2e30c4 | `slowest-server` | 828459 | 2 | 14,685 | 3,348 | **broke 10** |
| e2e30c4 | `empty-folders` | 60118 | 1 | 11,486 | 2,157 | held |
| e2e30c4 | `near-capacity` | 11196 | 4 | 12,660 | 0 | **broke 10** |
| e2e30c4 | `lost-folders` | 788821 | 7 | 62,331 | 11,463 | held |
| e2e30c4 | `power` | 661165 | 9 | 38,494 | 7,806 | held |
| e2e30c4 | `near-capacity` | 861182 | 4 | 10,972 | 0 | **broke 10** |
