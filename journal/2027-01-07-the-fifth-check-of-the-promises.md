---
area: runs
summary: A check of the promises from outside, before the first release
---

# The fifth check of the promises

An independent tester of the core ran [the check](../promise-check/README.md) at dd70ae1: every scenario once, on new seeds, and `crashes --load 5`. No run was repeated or left out.
They ran three or four at a time on twelve cores, which were nearly always busy.
All 1,063,475 answers were right, and all 220,180 confirmed writes were kept. **Every promise held in 38 runs. The run at five times the load broke promise 11,** by a known bug.

| Scenario | Seed | Answers verified | Queries timed out or refused | Writes committed | Writes unknown | Broken promises |
|---|--:|--:|--:|--:|--:|---|
| selftest | 642255 | 11876 | 23 | 2852 | 15 | none |
| storm | 937944 | 28181 | 44 | 5461 | 35 | none |
| quick | 366694 | 45837 | 86 | 10929 | 47 | none |
| power-folders | 121898 | 34163 | 64 | 8276 | 38 | none |
| lost-folders | 127138 | 56295 | 94 | 12382 | 58 | none |
| twins | 304009 | 54947 | 91 | 6388 | 34 | none |
| disks | 275981 | 63962 | 100 | 16496 | 73 | none |
| crashes | 705507 | 40076 | 80 | 10454 | 57 | none |
| fast-clocks | 317317 | 2247 | 0 | 1232 | 0 | none |
| power | 614193 | 32671 | 66 | 8168 | 43 | none |
| files | 824420 | 3933 | 0 | 1213 | 0 | none |
| rot | 872248 | 110133 | 190 | 28125 | 135 | none |
| two-histories | 772557 | 0 | 0 | 0 | 0 | none |
| clocks | 655760 | 41254 | 82 | 12448 | 51 | none |
| sync-liars | 196193 | 3789 | 0 | 918 | 0 | none |
| doled-blocks | 963462 | 5380 | 1 | 1325 | 1 | none |
| partitions | 417192 | 35143 | 66 | 7258 | 36 | none |
| slow-import | 864029 | 12195 | 0 | 2826 | 0 | none |
| bare-quorum | 383438 | 39449 | 17 | 8346 | 16 | none |
| absence | 829831 | 53250 | 95 | 10382 | 60 | none |
| damaged-imports | 975331 | 4544 | 11 | 987 | 10 | none |
| proxy-statements | 350060 | 818 | 3 | 178 | 3 | none |
| near-capacity | 644492 | 37186 | 0 | 0 | 0 | none |
| strict-after-clocks | 57438 | 5063 | 12 | 1512 | 0 | none |
| capped-memory | 185284 | 18394 | 1 | 4195 | 2 | none |
| grey | 372557 | 59082 | 101 | 13467 | 72 | none |
| empty-folders | 166199 | 10606 | 37 | 2310 | 74 | none |
| trimmed-logs | 921324 | 13993 | 34 | 3240 | 57 | none |
| restored-folder | 32247 | 14873 | 3 | 3768 | 3 | none |
| old-disks | 778984 | 13759 | 0 | 3778 | 0 | none |
| empty-disks | 866451 | 8575 | 37 | 2003 | 74 | none |
| restored-voter | 571434 | 16353 | 3 | 4088 | 3 | none |
| crashes --load 5 | 854987 | 103048 | 141 | 9606 | 116 | 11 |
| slowest-server | 699803 | 12779 | 0 | 2819 | 0 | none |
| slow-disks | 813411 | 20497 | 0 | 2036 | 0 | none |
| hidden-writes | 213826 | 4867 | 0 | 1113 | 0 | none |
| greedy-member | 265090 | 12594 | 0 | 2947 | 0 | none |
| proxy-faults | 191004 | 14773 | 52 | 3204 | 30 | none |
| interrupted-imports | 547193 | 16890 | 50 | 3450 | 35 | none |
| **39 runs** | | 1063475 | 1584 | 220180 | 1178 | |

- A timeout, a refusal or an `unknown` breaks no promise if it overlaps a fault of more than f servers, or one of the only server that its client can reach.
- `selftest` caught all 22 doctored records. In `twins`, the twins voted for two blocks in one round 6 times.

## What broke, and why

In `crashes --load 5`, 5 of 114,358 calls outlasted their timeout by over 5 s. That is [C13](bugs/2027-01-06-bug-C13-a-long-answer-outlasts-its-timeout.md), as in [the fourth check](2027-01-06-the-fourth-check-of-the-promises.md).
All five were `SELECT count(*) FROM entries` as of a past height, from a client that reached only one server. Each took 6 to 20 MB of proofs, and ended in a right answer after 39 to 50 s of a timeout of 30.
[Pages earn time back](../docs/threat-model.md#what-a-byzantine-server-can-cost-a-client), which the checker does not allow for.

Two results held with little to spare. In that same run, all machines were current again 84 s after a server and a mirror had been killed, where 90 s are allowed.
In `slow-disks`, syncs of 300 ms on four servers left 10 blocks in 40 s, and one request took 20 s of its 30 ([P15](bugs/2027-01-06-bug-P15-requests-time-out-when-four-disks-turn-slow.md)).

## Further runs

The tester also read the code for votes, leases, takeovers, execution, the store and state sync, and aimed 14 runs of its own at the same binary. They used the same judge, with no lying proxies, and are not in the repository.
They broke no promise: all 264,800 answers were right, and all 50,412 confirmed writes were kept.

| Runs | Servers | Harm |
|--:|---|---|
| 11 | 2, 4, 5, 6, 7, 12 | 133 storms, with each server's folder and home on the disk whose power is cut. Up to f servers lost or restored `data`, its log, its state or `voted`, and others were moved and vouched for. After 59 of them, the rest had to go on while some servers stayed dead. Five runs added full disks, and two a block every 15 ms |
| 2 | 4, 7 | 27 times, a copy of a running server started on another machine, unvouched, among changing links, pauses and power cuts. The two journals never held conflicting votes |
| 1 | 4 | Restores and power cuts while all clocks were set back, so that no block was made |

In one more run, 15 minutes of the [operators' recipes](../docs/restoring.md) in random order, four servers always came back with the expected rows.
No run had links with a delay, TLS or a large table.
