---
area: runs
summary: A check of the promises from outside, before the first release
---

# The third check of the promises, and the first testers

Three independent testers took the core, the clients and the operator's tools, all at 49cdcbb. They found eleven bugs that were not known. [The index of bugs](bugs/README.md) marks those as found by a tester.
The tester of the core also ran [the check](../promise-check/README.md), on a very busy machine, and added the scenarios `bare-quorum` and `grey`. All 1,130,937 answers were right, and all 209,757 confirmed writes were kept.

| Scenario | Seed | Build | Answers verified | Writes committed | Broken promises |
|---|--:|---|--:|--:|---|
| lost-folders | 176950 | 49cdcbb | 68065 | 14762 | none |
| storm | 888809 | 49cdcbb | 47922 | 9444 | none |
| power-folders | 185478 | 49cdcbb | 36687 | 7940 | none |
| disks | 119032 | 49cdcbb | 62329 | 15485 | none |
| crashes --load 5 | 143394 | 49cdcbb | 161184 | 11909 | [11] |
| twins | 373869 | 49cdcbb | 62866 | 7698 | none |
| restored-folder | 811594 | 49cdcbb | 18648 | 3978 | none |
| empty-folders | 692542 | 49cdcbb | 10817 | 2054 | none |
| old-disks | 331448 | 49cdcbb | 17154 | 4038 | none |
| clocks | 283236 | 49cdcbb | 63673 | 15950 | none |
| partitions | 282298 | 49cdcbb | 61584 | 11428 | none |
| bare-quorum | 533234 | 49cdcbb | 50526 | 9900 | none |
| grey | 503475 | 49cdcbb | 72911 | 15099 | none |
| two-histories | 883147 | 49cdcbb | 0 | 0 | none |
| fast-clocks | 472918 | 49cdcbb | 4817 | 1651 | none |
| slow-disks | 652110 | 49cdcbb | 22892 | 2119 | none |
| files | 94201 | 49cdcbb | 2928 | 646 | none |
| trimmed-logs | 453582 | 49cdcbb | 13923 | 3116 | none |
| proxy-faults | 852542 | 49cdcbb | 15132 | 2855 | none |
| strict-after-clocks | 570091 | 49cdcbb | 6316 | 1680 | none |
| slowest-server | 322728 | 49cdcbb | 15913 | 3655 | [10] |
| near-capacity | 204886 | 49cdcbb | 16712 | 0 | [10] |
| rot | 8526 | 9b58e3f | 47885 | 10390 | none |
| absence | 414498 | 9b58e3f | 84390 | 17557 | none |
| hidden-writes | 17108 | 9b58e3f | 4430 | 990 | none |
| greedy-member | 764720 | 9b58e3f | 12659 | 2937 | none |
| sync-liars | 730578 | 9b58e3f | 3664 | 917 | none |
| doled-blocks | 582622 | 9b58e3f | 5752 | 1352 | none |
| interrupted-imports | 833280 | 9b58e3f | 16521 | 3290 | none |
| quick | 232637 | 9b58e3f | 48041 | 10513 | none |
| damaged-imports | 16165 | 9b58e3f | 4064 | 1032 | none |
| proxy-statements | 881050 | f6f331b | 1022 | 215 | none |
| slow-import | 324346 | f6f331b | 11359 | 2746 | none |
| empty-disks | 8217 | f6f331b | 8764 | 1784 | none |
| restored-voter | 137282 | f6f331b | 14675 | 3087 | none |
| power | 270180 | f6f331b | 34712 | 7540 | none |

- `slowest-server` and `near-capacity` failed 13 and 3,748 requests, through the bugs L2 and L1, which were then open.
- In `crashes --load 5`, nine counts of 10 to 22 MB took 36 to 64 s on starved cores, with a timeout of 30 s. An answer of many pages earns more time by making progress, which the checker allows only for the queries that it expects to be long.
- `capped-memory` was not run, and no link had a delay.

## Leads that were not followed up

- After f + 1 clocks had been an hour slow for 4 and for 12 minutes, the chain waited a further 31 s and 106 s, in two runs of seven. The timeouts had grown while every round was lost, and the last round had to run out.
- A server that stops on a disk error during a state sync can print a panic of its runtime as well. One cause has since been fixed: a part that was waiting for the disk went on to a timer after the runtime had stopped.
  `a_part_that_waits_for_the_disk_while_the_server_stops_does_not_panic` shows that.
- A state sync cannot replace `data/state` if that is a mount point (*read*).
- In one of 195 restores, a server's log had damage that showed only when the restored peer replayed it. It set its whole log aside, and with the restored one that halted four servers.
- A move in two passes of `rsync` skipped index files that had changed within one second, and the servers then hung without a word.
- `RELEASE` or `ROLLBACK TO` outside a transaction gives 3B001, where PostgreSQL gives 25P01.

## The check after the fixes

Each batch of fixes then went to a new tester, and every one of those found a further fault. The bugs' own entries have them. A last tester ran 19 scenarios on ed98ce6, beside the project's own tests.
All 582,024 answers were right, and all 112,269 confirmed writes were kept. **`near-capacity` still broke promise 10** (L1): 4,622 of 18,583 queries timed out. The other 18 held.

| Scenario | Seed | Build | Answers verified | Writes committed | Broken promises |
|---|--:|---|--:|--:|---|
| storm | 736992 | ed98ce6 | 41878 | 7876 | none |
| lost-folders | 499508 | ed98ce6 | 63845 | 13025 | none |
| power-folders | 943747 | ed98ce6 | 45245 | 10028 | none |
| twins | 948508 | ed98ce6 | 59338 | 6874 | none |
| clocks | 363376 | ed98ce6 | 71044 | 17657 | none |
| slowest-server | 912265 | ed98ce6 | 16813 | 3820 | none |
| slow-disks | 634390 | ed98ce6 | 22585 | 2139 | none |
| restored-folder | 550483 | ed98ce6 | 16867 | 3406 | none |
| empty-folders | 82408 | ed98ce6 | 13530 | 2518 | none |
| two-histories | 321649 | ed98ce6 | 0 | 0 | none |
| strict-after-clocks | 421522 | ed98ce6 | 6189 | 1654 | none |
| crashes | 331055 | ed98ce6 | 57881 | 12568 | none |
| partitions | 624457 | ed98ce6 | 52698 | 10079 | none |
| trimmed-logs | 905819 | ed98ce6 | 14391 | 3230 | none |
| hidden-writes | 567113 | ed98ce6 | 5209 | 1155 | none |
| proxy-faults | 207785 | ed98ce6 | 16138 | 3147 | none |
| bare-quorum | 37226 | ed98ce6 | 48333 | 10011 | none |
| selftest | 614507 | ed98ce6 | 16051 | 3082 | none |
| near-capacity | 262268 | ed98ce6 | 13989 | 0 | [10] |
| **19 runs** | | | 582024 | 112269 | |
