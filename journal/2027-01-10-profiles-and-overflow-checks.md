---
area: project
summary: Releases have no debug information and no overflow checks, which cost about 4%
---

# Profiles, and overflow checks in releases

A release build kept line tables, which were 400 MB of the binary's 496 and which packages stripped anyway. They are now in the profile `profiling`.
The profile `daily` has no LTO and is incremental. Its speed and its time to rebuild were not measured.

Overflow checks were to be on in releases unless they cost over 2%. The commit "Check for overflow in releases" has them on for Troth's own crates only, and off in the browser.
It ran seven times in turn with its parent, on 4 cores of an idle AMD EPYC of 32 (*measured*):

```sh
taskset -c 0-3 troth measure --rows 1500000 --ids random --seed 4711 --lap 6 --paced 2 --flat-out 1 --saves 0 --questions 10
```

| CPU at the peak's pace, µs | Without: median (range) | With | Change |
|---|--:|--:|--:|
| A row | 98.1 (91.5 to 105.1) | 100.8 (96.6 to 112.7) | +2.7% |
| A query | 58.1 (53.9 to 63.7) | 62.1 (57.1 to 69.3) | +6.8% |
| Both | 156.2 (145.4 to 168.8) | 162.7 (153.7 to 182.0) | +4.2% |

The medians lie within the ranges without the checks, so the size of the cost is uncertain. But the checks were dearer in six pairs of seven, and nothing suggests under 2%. They stay off.
The guess beforehand was about 1%, because hashing is in libraries and had no checks. Checks in every crate but `model`, `trie` and `database` were not tried, since the sums that matter are in those three.
