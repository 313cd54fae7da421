---
area: runs
summary: Lost routes, slow disks, entry points and grown timeouts on real servers, and 1,609 storms on new seeds
---

# Ordinary failures on twelve servers, and storms on new seeds

**No run lost a write, gave a wrong answer or showed a double vote. But five of 18 runs on real servers broke a promise of time, and we made fewer runs than we had planned.**

## Real servers

Each row is one run of `scripts/check-promises`, at its default load and with an optimised build. Build A is d793fd32 with an unfinished change to the use of memory. Build B is b1f54466, which has [the rule for futile rounds](2027-01-08-timeouts-grow-only-for-slowness.md#one-rule-for-futile-rounds).
The machine's 32 cores were shared with builds and other tests, and the table gives its load average at the start and the end. Requests are those of clients that reach all servers, during the faults.

| Scenario | Seed | Build | Load | Result |
|---|--:|---|---|---|
| `lost-route` | 211930 | A | 223, 342 | Held. 125, 129 and 108 blocks in 40 s; 0 of 35,127 requests failed |
| `lost-route` | 368181 | B | 655, 342 | Held. 150, 96 and 84 blocks; 0 of 28,614 failed |
| `lost-route` | 842711 | B | 251, 269 | Held. 74, 71 and 84 blocks; 0 of 19,941 failed |
| `entry-point` | 504377 | A | 382, 223 | Held. All were current after 14 s |
| `entry-point` | 497241 | A | 153, 243 | Held, after 12 s |
| `entry-point` | 407839 | B | 243, 462 | Held, after 16 s |
| `one-slow-disk` | 653269 | A | 342, 333 | Held. 2 to 5 blocks in every 10 s; 0 of 31,554 failed, and the slowest took 14 s |
| `slow-disks` | 112327 | A | 333, 153 | Held. The slowest request took 6.1 s |
| `slow-disks` | 431369 | B | 176, 203 | Held. The slowest took 9.3 s |
| `grown-timeouts` | 283486 | B | 462, 781 | Held. 31 blocks in 10 s, where 30 are demanded |
| `grown-timeouts` | 243873 | B | 207, 251 | **Broke promise 12,** with 4 blocks |
| `grown-timeouts` | 581637 | B | 269, 176 | **Broke promise 12,** with 21 blocks |
| `paused-quorum` | 877265 | B | 781, 655 | **Broke promises 11 and 12.** 29 and 41 blocks in 10 s; one call took 35 s |
| `paused-quorum` | 877265 | B | 342, 207 | **Broke promise 12.** 39 and 39 blocks, but the mirrors were not current within 90 s |

The plan was three runs of `one-slow-disk` and ten of `slow-disks`, for which there was no time. In `one-slow-disk`, 24 of 15,770 requests from clients that reach only one server failed.

**We believe that the four failures came from the crowded machine, but these runs do not prove it.** No limit was changed.

- In both failures of `grown-timeouts`, blocks came within 2 s of the correction. On seed 581637 no server logged a grown timeout. On seed 243873 they grew only about 10 s later, while even status calls took up to 0.9 s, and a separate check on that machine stalled in the same seconds.
- The first `paused-quorum` made no block in the 10 s before its first pause either. Its logs were not kept, so that is unexplained. We repeated the seed to get logs, and it then made 29 there.
- In the repeat, the first mirror crawled for two minutes, and the second follows it. Mirrors of two other checks, which were pinned to the same three cores, froze in the same two minutes.

### On a quieter machine

An independent check then ran these once each on the final build, f676edd1.

| Scenario | Seed | Result |
|---|--:|---|
| `grown-timeouts` | 396072 | Held. 39 blocks in 10 s |
| `paused-quorum` | 128177 | Held. 39 blocks in 10 s, before the pauses and after both kinds |
| `slow-disks` | 203154 | Held |
| `one-slow-disk` | 855294 | **Broke promise 10.** No block came in the 10 s after the kills, and the longest gap between headers was 11.6 s. 0 of 35,525 requests failed, and the slowest took 19.5 s |

The last is a real miss, and is open. It was found after the code was frozen, and we did not trace it. A round still takes four syncs in a row, and we suspect that the first rounds after the kills are lost until the timeouts have grown.

## Storms

All 13 kinds of storm ran in a mix, on seeds from 81,830,000 and from 81,840,000. The aim was 2,000 on four servers and 200 on twelve, and time allowed 1,462 and 147.

| Code | Four servers | Twelve | Failed |
|---|--:|--:|--:|
| d793fd32 | 602 | 66 | 1 |
| The same with the changes of 484ada35 and 930669e0 | 424 | 38 | 0 |
| abcaf336, which has those, with the change of 898deeab | 436 | 43 | 0 |

None showed a fork, a loss, a double vote or a hang.

**The one failure was a wrong test.** On seed 81830543, a restarted server had not voted within 5 s. That limit is meant to begin once the server has replayed its log, but it began at the block that the server had executed before its crash.
This slow machine had executed view 14, and had voted in view 49. A trace showed that the rest of its log took 4.7 s, and that it voted 0.4 s later.
The limit now begins at the end of the log, which is later than before wherever execution lagged. An independent review agreed, from a description of the change, provided that this point is fixed before the crash, as it is.
