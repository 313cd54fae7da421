---
area: runs
summary: A check of the promises from outside, before the first release
---

# The fourth check of the promises

## Before the fixes

An independent tester of the core ran [the check](../promise-check/README.md) 36 times, at ed98ce6, 36db751 and 3a597a7. Some runs were its own scenarios, with narrow links or links with a delay, which the check had lacked.
All 1,143,627 answers were right, and all 292,769 confirmed writes were kept. Eight runs broke a promise about finishing or resuming, and seven of those showed four bugs that were not known.

| Bug | Runs | Broken promises | What happened |
|---|--:|---|---|
| [K16](bugs/2027-01-06-bug-K16-distant-servers-never-connected-again.md) | 1 | 12, 15 | Distant servers did not connect again after a restart |
| [Y7](bugs/2027-01-06-bug-Y7-a-mirror-flooded-its-own-link.md) and [K22](bugs/2027-01-06-bug-K22-late-blocks-kept-a-validators-link-full.md) | 4 | 12, 42, 54 | A mirror or a validator that was behind kept its own narrow link full, and never caught up |
| [P9](bugs/2027-01-06-bug-P9-a-receipt-was-refused-for-its-age.md) | 2 | 10, 42 | On very slow disks, included writes ended as `unknown` |

The eighth was `crashes --load 5`, in which four long counts outlasted their 30 s (promise 11), as in [the third check](2027-01-06-the-third-check-of-the-promises.md).
That tester's own harness found nothing wrong, with power cuts at chosen syncs and renames, flipped bits, a trim of the log and random queries.

## After the fixes

Another tester, who wrote none of the fixes, finished 34 runs on new seeds. They ran two at a time on a busy machine, each on the newest build. The last build was 21a762c.
All 936,955 answers were right, and all 194,572 confirmed writes were kept. **Every promise held in every one.**

| Scenario | Seed | Build | Answers verified | Queries timed out or refused | Writes committed | Writes unknown | Broken promises |
|---|--:|---|--:|--:|--:|--:|---|
| partitions | 124535 | f181576 | 50470 | 73 | 9696 | 49 | none |
| power | 256775 | f181576 | 40171 | 62 | 9688 | 40 | none |
| slow-disks | 328098 | 9e423ab | 21598 | 0 | 2017 | 0 | none |
| lost-folders | 662573 | 9e423ab | 59986 | 62 | 12361 | 53 | none |
| empty-folders | 407781 | 9e423ab | 12302 | 37 | 2509 | 74 | none |
| old-disks | 714010 | 9e423ab | 16784 | 0 | 3829 | 0 | none |
| restored-folder | 228052 | 9e423ab | 16277 | 3 | 3501 | 3 | none |
| two-histories | 14011 | 9e423ab | 0 | 0 | 0 | 0 | none |
| twins | 658926 | 21a762c | 58362 | 58 | 7189 | 40 | none |
| absence | 703742 | 21a762c | 63379 | 66 | 13174 | 47 | none |
| rot | 948722 | 21a762c | 54463 | 49 | 11595 | 33 | none |
| storm | 955486 | 21a762c | 53192 | 62 | 9837 | 41 | none |
| disks | 579651 | 21a762c | 57198 | 69 | 12641 | 36 | none |
| crashes | 81424 | 21a762c | 52634 | 61 | 11819 | 41 | none |
| power-folders | 9264 | 21a762c | 34944 | 54 | 8963 | 34 | none |
| clocks | 509965 | 21a762c | 71114 | 90 | 17379 | 53 | none |
| empty-disks | 48198 | 21a762c | 9267 | 37 | 2026 | 74 | none |
| restored-voter | 660368 | 21a762c | 16124 | 3 | 3454 | 3 | none |
| fast-clocks | 614615 | 21a762c | 4769 | 0 | 1709 | 0 | none |
| files | 208813 | 21a762c | 2978 | 0 | 671 | 0 | none |
| slowest-server | 650530 | 21a762c | 16675 | 0 | 3747 | 0 | none |
| trimmed-logs | 951929 | 21a762c | 14635 | 57 | 3279 | 92 | none |
| sync-liars | 349342 | 21a762c | 3539 | 0 | 801 | 0 | none |
| doled-blocks | 160497 | 21a762c | 6008 | 1 | 1362 | 1 | none |
| hidden-writes | 594672 | 21a762c | 5187 | 0 | 1194 | 0 | none |
| greedy-member | 975004 | 21a762c | 14020 | 0 | 3198 | 0 | none |
| bare-quorum | 743268 | 21a762c | 52246 | 15 | 10027 | 15 | none |
| grey | 768538 | 21a762c | 71292 | 82 | 14866 | 55 | none |
| proxy-statements | 344190 | 21a762c | 984 | 9 | 214 | 2 | none |
| proxy-faults | 721528 | 21a762c | 16000 | 43 | 3118 | 27 | none |
| strict-after-clocks | 369643 | 21a762c | 6454 | 12 | 1687 | 0 | none |
| damaged-imports | 869087 | 21a762c | 4760 | 6 | 1011 | 8 | none |
| slow-import | 518057 | 21a762c | 11133 | 0 | 2526 | 0 | none |
| interrupted-imports | 667112 | 21a762c | 18010 | 43 | 3484 | 28 | none |
| **34 runs** | | | 936955 | 1054 | 194572 | 849 | |

- A timeout, a refusal or an `unknown` breaks no promise if it overlaps a fault of more than f servers, or one of the only server that its client can reach.
- One more run, `crashes --load 5` with seed 823124 on 21a762c, was judged afterwards, and is not counted above. **It broke promise 11** and no other: 7 of 226,871 calls outlasted their timeout by over 5 s.
  The two that we looked at were queries of the past that ended in a verified answer, after 40 and 49 s of a timeout of 30. [Pages earn time back](../docs/threat-model.md#what-a-byzantine-server-can-cost-a-client) by design, which the checker does not allow for.
- Eight scenarios ran only on earlier builds. 21a762c differs from 9e423ab by one fix, which discards a stored snapshot that was planned without the state.
- `near-capacity`, `capped-memory`, `quick` and `selftest` were not run. Nor were the first tester's scenarios with narrow or delayed links, so these runs do not test the fixes of K16, Y7 and K22.
