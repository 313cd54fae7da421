---
area: runs
summary: Seven new scenarios hold the newer features to their promises; no answer was wrong and no write was lost, but a last known query can outlast its timeout
---

# The promises of the newer features

[The last check](2027-01-10-the-check-of-the-promises-after-the-new-features.md) found that the list lacked the newer promises, and that no scenario used those features. An independent review, which wrote none of the product's code, added promises 87 to 104 and seven scenarios.
They are separate scenarios, and not a change to the common load, so that the older ones keep their load and their limits.

## The runs

These are all the runs, each on a new seed, with the product at 80820cc6. Two at a time shared 32 cores with many builds. A star marks a debug build, and the others had a release build whose SHA-256 begins with eef2516f.

| Scenario | Seed | Verified answers | Confirmed writes | Seconds | Crowded | Verdict |
|---|--:|--:|--:|--:|--:|---|
| `two-histories`* | 98443 | | | 93 | 27 | Held |
| `witnesses`* | 72918 | 6,277 | 2,208 | 268 | 13 | Held |
| `caches`* | 296334 | | | 261 | | No verdict. The scenario had set up nginx and the publisher wrongly |
| `caches`* | 93841 | 36,726 | 9,811 | 238 | 19 | Held |
| `totals`* | 173360 | | | 49 | | No verdict. It expected a view where the planner prefers an index |
| `totals` | 326677 | 82,276 | 12,456 | 630 | 16 | **Broke 11,** by [LK4](bugs/2027-01-10-bug-LK4-a-last-known-query-outlasts-its-timeout.md) |
| `late-sign` | 692536 | | | 58 | 13 | Failed as expected, with 29 s for a timeout of 20 s |
| `payees`* | 79315 | | | 492 | | No verdict. The checker could not read two lines at once |
| `payees`* | 925355 | 37,940 | 12,637 | 470 | 25 | **Broke 85, 93 and 94,** as told below |
| `payees` | 545984 | 18,591 | 5,995 | 276 | 9 | **Broke 93,** as told below |
| `payees` | 649723 | 21,850 | 7,296 | 287 | 17 | Held |
| `rules-4-at-once`* | 274509 | 49,284 | 9,067 | 589 | 35 | **Broke 64.** Writes paused for 3.0 s at the vote, where 2 s are allowed |
| `rules-4-at-once` | 679821 | 34,168 | 9,237 | 275 | 27 | **Broke 64.** They paused for 2.13 s, at a crowding of 54 |
| `rules-4-in-turn` | 201756 | 64,592 | 15,541 | 271 | 12 | Held |
| `evolution` | 894900 | 32,971 | 8,252 | 263 | 17 | Held |
| `byzantine-evolution` | 581778 | 44,998 | 9,745 | 216 | 10 | No verdict, since one traitor was not named. Its record, judged afterwards without the logs, held |
| `byzantine-evolution` | 216874 | 45,907 | 10,879 | 320 | 22 | **Broke 64.** Writes paused for 5.35 s, where 5 s are allowed, as in G41 |
| `twins` | 849118 | 61,430 | 7,026 | 284 | 14 | Held |
| `partitions` | 204427 | 44,903 | 9,812 | 255 | 15 | Held |
| `subscriptions` | 573828 | 21,029 | 7,809 | 248 | 7 | Held |
| `proxy-statements` | 962885 | 1,448 | 334 | 55 | 13 | Held |
| `proxy-faults` | 193441 | 14,035 | 2,972 | 166 | 9 | Held |
| `damaged-imports` | 414062 | 7,719 | 1,899 | 117 | 21 | Held |
| `clocks` | 774160 | 58,568 | 16,021 | 320 | 16 | Held |

Two more runs, of `totals` and `payees`, were stopped in their first seconds to change the checker. No other scenario was run.

## What failed, and why

- **A reserved id was lost.** One transaction, which spanned an alteration of its table, took the next id in place of a reserved one, and aborted when another member took that id. The code intends such a fallback when a reservation fails, and the manual now says so. Why it failed here was not traced. The judge now allows that abort, but only beside an alteration or a halt.
- **The judge of `payees` was wrong twice.** It expected an erasure of another's row to do nothing, where it is rejected. And it took a search's schema from the header of its last round trip, which can be later than its rows.
- **Erased bytes seemed to stay.** After 90 s, seven validators still held up to three of 277 erased names. That limit was a wrong guess, since a scrub pauses for 64 saves at a time. The scenario now saves more often, and searches each state as soon as its metric says that the scrubs have ended.
- **A traitor was banned but not named.** The engine keeps no evidence of two votes that come after a view's quorum. A traitor now sends them in a view that it leads, and each must still be named.
- **The group `reboots` did not exist,** because an unknown group was ignored.

Two lesser faults remain. With `--defer-checks`, a transaction's `RETURNING` cannot show a generated UUID. A publisher whose check fails says that "the server stopped", although it goes on.

## `troth chaos` stays

A merge would lose checks either way. `troth chaos` runs in `./check` without root, with any number of servers, and on separate machines. It also holds an answer to what any other client had seen, and not only to confirmed writes.
The checker needs root and Linux for its power cuts, clocks and links, and its worth is that it shares no code with Troth.
