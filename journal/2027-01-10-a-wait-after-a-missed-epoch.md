---
area: recovery
summary: Why a validator that has missed an epoch waits 3 s for a new block, and not 20
---

# A wait after a missed epoch

## The problem

The storm of rollbacks with seed 20630 ended with no progress in its last 60 s, after new system tables and timers had moved its timing. Three validators were two epochs back, and only a newcomer offered a state.

**The wrong guess** was that they were stuck. The new epoch began just as the minute ran out, because their waits added up.

| Step | s |
|---|--:|
| Looking up addresses | 5 |
| Waiting for the blocks of an ended epoch | 30 |
| Looking them up again | 5 |
| Waiting for a new block, which needed their own votes | 20 |
| Rejoining | 7 |

The story for this case allowed 120 s, and so hid it.

## The change

A validator that has just given up on an ended epoch's blocks waits 3 s for a new one. It accepts the same offers after the same checks. The story then takes 46.1 s in place of 63.6 (*simulated*), and the seed passes unchanged.
The 30 s stay, since a leaver or a mirror may yet supply the blocks. So a rollback just as the faults heal could still take about 58 s (*estimated*).

An independent review read the change, and found no argument for safety that rests on the 20 s. On slow links a lone liar can more easily impose a true but old state, which costs a replay or another sync, once in each epoch.

## A check of coverage

The storms of absences wanted one that ends with a validator that has missed exactly three epochs. The same sixteen seeds came to give 0, 1, 2, 5 and 6, and broke no promise. The check now wants three or more, which the review found as strict.
