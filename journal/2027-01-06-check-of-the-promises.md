# The check of the promises, after the fixes

An independent reviewer, who wrote none of the fixes, ran [the check](../promise-check/README.md) against [the list of promises](../docs/promises.md). No run broke a promise.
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
