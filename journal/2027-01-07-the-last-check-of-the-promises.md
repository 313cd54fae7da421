---
area: runs
summary: A check of the promises from outside, before the first release
---

# The last check of the promises

An independent tester, who wrote none of the fixes, ran [the check](../promise-check/README.md) at 22e797d: every scenario once, on new seeds, and `crashes --load 5`. No run was repeated or left out, and the checker was not changed.
They ran up to four at a time on twelve cores, which were nearly always busy.
All 1,039,067 answers were right, and all 225,391 confirmed writes were kept. **Every promise that the checker judges held in all 39 runs.**

| Scenario | Seed | Answers verified | Queries timed out or refused | Writes committed | Writes unknown | Broken promises |
|---|--:|--:|--:|--:|--:|---|
| two-histories | 866778 | 0 | 0 | 0 | 0 | none |
| empty-folders | 367090 | 11501 | 36 | 2149 | 74 | none |
| slow-disks | 627491 | 21161 | 0 | 2107 | 0 | none |
| partitions | 645937 | 42963 | 69 | 9069 | 47 | none |
| empty-disks | 555851 | 11047 | 37 | 2288 | 74 | none |
| twins | 137729 | 56712 | 93 | 6571 | 45 | none |
| old-disks | 497204 | 12631 | 0 | 3191 | 0 | none |
| lost-folders | 177658 | 44960 | 96 | 10840 | 64 | none |
| interrupted-imports | 786266 | 15203 | 45 | 2986 | 30 | none |
| damaged-imports | 384554 | 4240 | 16 | 940 | 7 | none |
| disks | 309816 | 56867 | 120 | 15113 | 67 | none |
| proxy-statements | 489440 | 1016 | 4 | 235 | 2 | none |
| grey | 846458 | 67662 | 127 | 16251 | 148 | none |
| restored-folder | 102297 | 14181 | 3 | 3111 | 3 | none |
| crashes | 853029 | 43144 | 86 | 11289 | 50 | none |
| selftest | 83722 | 10934 | 26 | 2725 | 12 | none |
| restored-voter | 35888 | 12477 | 3 | 2781 | 3 | none |
| fast-clocks | 155793 | 3408 | 0 | 1465 | 0 | none |
| files | 139746 | 3912 | 0 | 1026 | 0 | none |
| power-folders | 612840 | 26681 | 71 | 6155 | 39 | none |
| storm | 372561 | 33586 | 85 | 7615 | 59 | none |
| trimmed-logs | 738227 | 12612 | 35 | 2811 | 73 | none |
| sync-liars | 904313 | 3559 | 0 | 908 | 0 | none |
| doled-blocks | 792017 | 5257 | 1 | 1280 | 1 | none |
| clocks | 945518 | 46300 | 99 | 14060 | 51 | none |
| crashes --load 5 | 925247 | 49436 | 90 | 5706 | 71 | none |
| proxy-faults | 373408 | 14255 | 60 | 2940 | 28 | none |
| rot | 792193 | 156505 | 264 | 40536 | 174 | none |
| power | 311448 | 28314 | 55 | 6678 | 41 | none |
| slow-import | 148397 | 9384 | 0 | 2241 | 0 | none |
| near-capacity | 905292 | 36395 | 0 | 0 | 0 | none |
| strict-after-clocks | 394300 | 4999 | 12 | 1493 | 0 | none |
| slowest-server | 971624 | 12844 | 0 | 2973 | 0 | none |
| absence | 914448 | 55533 | 100 | 11071 | 68 | none |
| hidden-writes | 543131 | 4632 | 0 | 1088 | 0 | none |
| greedy-member | 766392 | 10867 | 0 | 2542 | 0 | none |
| quick | 15673 | 38753 | 57 | 8828 | 42 | none |
| bare-quorum | 912726 | 36358 | 15 | 7875 | 15 | none |
| capped-memory | 362131 | 18778 | 2 | 4454 | 2 | none |
| **39 runs** | | 1039067 | 1707 | 225391 | 1290 | |

- A timeout, a refusal or an `unknown` breaks no promise if it overlaps a fault of more than f servers, or one of the only server that its client can reach.
- `selftest` caught all 22 doctored records. In `twins`, the twins voted for two blocks in one round 8 times.

## What broke, and what came close

Nothing broke, but that closes none of [the known issues](2027-01-06-an-early-list-of-known-issues.md#known-issues). Three of them have broken these same scenarios before:

- `crashes --load 5` broke promise 11 in [the fourth](2027-01-06-the-fourth-check-of-the-promises.md) and [the fifth check](2027-01-07-the-fifth-check-of-the-promises.md), by [C13](bugs/2027-01-06-bug-C13-a-long-answer-outlasts-its-timeout.md), which has not been fixed.
  This run was shorter than the fifth check's, and had about half as many answers.
- In `slow-disks`, syncs of 300 ms on four servers again left 10 blocks in 40 s. The slowest request took 13 s of its 30, where it took 20 s in the fifth check. One run cannot show that the partial fix of [P15](bugs/2027-01-06-bug-P15-requests-time-out-when-four-disks-turn-slow.md) is the reason.
- `near-capacity` broke promise 10 in [an earlier check](#an-earlier-check-whose-table-was-lost). This time none of its requests failed.

The slowest return was in `grey`: all machines were current 63 s after three servers had been paused for 70 s, where 90 s are allowed.

## What was not run

One fix came after 22e797d, and so no run above had it: 0063156, a further fix of [K33](bugs/2027-01-07-bug-K33-a-voter-without-data-denied-the-chain.md). [Eight further runs](#eight-runs-after-the-last-fix) did.
No run had links with a delay, TLS or a large table, so the fixes for distant servers (K28, K30) were only shown to do no harm on quick links.
The scenarios are older than the other fixes since dd70ae1, and none was written to show those bugs. [What the checker cannot see](../promise-check/README.md#what-it-cannot-see) is left to the tests.

## An earlier check whose table was lost

On 2027-01-06, at af15947, an independent tester made 38 runs, in which 1,096,307 answers were right and 201,610 confirmed writes were kept.
`slow-disks` broke promises 10 and 42 once (P15), `near-capacity` broke promise 10 once ([L1](bugs/2027-01-05-bug-L1-a-crash-near-capacity-starts-a-collapse.md)), and `twins` could not run until it was [restaged](2027-01-06-the-lease-kept-the-twins-from-lying.md).

## Eight runs after the last fix

Another independent tester then ran `quick` and seven scenarios of lost and restored disks on a binary that has 0063156. Each ran once, on a new seed, and up to four at a time on the same twelve cores.
All 174,588 answers were right, and all 40,446 confirmed writes were kept. **Every promise that the checker judges held in all 8 runs.** The totals at the top do not include these.

| Scenario | Seed | Answers verified | Queries timed out or refused | Writes committed | Writes unknown | Broken promises |
|---|--:|--:|--:|--:|--:|---|
| empty-folders | 221905 | 6867 | 37 | 1558 | 74 | none |
| quick | 646440 | 40100 | 70 | 9245 | 54 | none |
| restored-folder | 676243 | 10657 | 3 | 2757 | 3 | none |
| power-folders | 278675 | 31772 | 67 | 7431 | 37 | none |
| two-histories | 62312 | 0 | 0 | 0 | 0 | none |
| lost-folders | 728359 | 61975 | 90 | 13360 | 53 | none |
| old-disks | 669802 | 12875 | 0 | 3566 | 0 | none |
| empty-disks | 558677 | 10342 | 37 | 2529 | 74 | none |
| **8 runs** | | 174588 | 304 | 40446 | 295 | |

No scenario stops the servers before the first block is final, so none meets [the wait that K33's fixes cause](bugs/2027-01-07-bug-K33-a-voter-without-data-denied-the-chain.md). The same tester found that by hand.

## Ten runs of the tests

At 22e797d we ran the 328 tests of real processes ten times, and the tests in Node and Chromium ten times. None failed.
They shared 20 cores with each other and with `./check`, at a load average that was mostly between 100 and 300. The last run of the process tests had a nearly quiet machine.
