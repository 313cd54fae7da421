---
area: runs
summary: 40 more bugs, every scenario, more storms, and what the fixes cost
---

# A fourth set of independent tests

Four tests of abf95eeb on real processes, and a review, found 40 bugs. None had a false proof accepted, or forked the chain. [The index of bugs](bugs/README.md) has each one.

| Area | Losses | Wrong rows or answers | Halts | Other |
|---|---|---|---|---|
| The core, and a record against the promises | | | TA5 | TA1 to TA4 |
| Clients and connectors | TB1 to TB3, TB12 | TB5, TB6, TB9, TB10 | TB7 | TB4, TB8, TB11 |
| The operator's tools | | | TC2 | TC1, TC3 |
| Imports | TD5, TD7, TD12, TD16 | TD1 to TD4, TD6, TD9 to TD11, TD13, TD15, TD17 | | TD8, TD14 |
| A review of recovery | | | TR2 | TR1, TR3 |

Three tests of the fixes found TE1 to TE3, TF1 to TF6 and TG1 to TG3, most of them caused by those fixes.
TG1 and TG2 are what the fixes of TA1 to TA3 left. A write keeps its turn at a mirror for up to 10 s, so a revocation waits behind held-back writes of its own key, and a sound member gets only one turn. No fix was tried.

## What held

- Five records of twelve validators had 44,292 queries and 22,917 transactions, under 38 faults and 87 epochs with delayed links. Only TA5 broke a promise. The judge covers about 70 of the 154 promises, and a review found that it would pass a lone write whose retry times out.
- None of 50,062 votes conflicted, through 241 epochs and 37 rollbacks.
- 491 recipes of the guides held on 128 networks, of which earlier releases had founded 62.

## Leads that were not followed

- A reworded file that abf95eeb imported with `--lookalikes same` is falsely reported as changed when it is run again.
- `Opening balance01/12`, with no space, now passes for a gift. Under `--totals skip`, a payment named `Carried over` is left out, with a note.
- The format `[=0]"";0.00" Dr"` hides its mark.
- 51 of 272 random pairs of changed exports ended with a wrong count, before and after the fixes. They were not all traced.
- In one run, about 27 held-back writes committed anyway.

## Storms

1,900 storms of rollbacks among four, from seed 20000, forked nothing. Nine missed a limit on progress.

| Seeds | Cause |
|---|---|
| 20630, 20666, 20912 | TS1 |
| 20915 | G4 |
| 20958, 21154 | The storm never fetched a state of height 0. It does now, and these pass, as do 6604, 6730 and 6970. |
| 20807, 21587, 21647 | A wait for a stalling liar ended just before the limit. |

In the older 6987, a restarted validator does not begin to check the next proposals, so their views time out beside such a liar. We guessed at its agreed time and at the window, but it waits before either.

## What the fixes cost

0bbf725c and b2742646 ran in turn on an otherwise idle machine with 32 cores. No answer was wrong, and no request failed in the measured 25 s.
The first load is [the earlier one](2027-01-09-what-the-first-fixes-cost.md). The second drops `--tls --visits`, and has 20,000 queries and 2,000 rows a second.

| | 0bbf725c | b2742646 |
|---|---|---|
| First load, query p99 in ms | 28.5, 26.8, 27.2 | 26.9, 28.3, 26.8 |
| First load, write p99 in ms | 307, 295, 297 | 295, 305, 294 |
| Second load, query p99 in ms | 25.5, 26.2, 25.6, 34.1, 31.3, 25.4, 27.1, 25.5, 25.6 | 100.7, 224.1, 25.3, 31.4, 28.3, 28.4, 28.5, 28.3, 28.3 |
| Second load, requests that failed in the warm-up | none | 6,412, 1,853, 0, 0, 3,778, 2,062, 2,641, 0, 0 |

Those failures are **TH1**. The first was always that the load had no socket to spare. We first blamed the host's other work, but three of the five runs had almost none. The cause was not traced.

## The scenarios

All ran on abf95eeb, four at a time on 14 cores. In `partitions`, one call of 62,357 ended after 17.5 s with a timeout of 12 s. Its client could reach only liars, so it looks like C4.

| Scenario | Seed | Result |
|---|--:|---|
| `absence-reboots` | 73092 | held |
| `absence` | 738849 | held |
| `approvals` | 700010 | held |
| `audits-reboots` | 782058 | held |
| `audits` | 396683 | held |
| `backups` | 658670 | held |
| `bare-quorum-reboots` | 995604 | held |
| `bare-quorum` | 470162 | held |
| `byzantine-evolution-reboots` | 710687 | held |
| `byzantine-evolution` | 268510 | **no verdict,** since the checker stopped with an error |
| `capped-memory` | 504363 | held |
| `clocks` | 440899 | held |
| `closed-books-reboots` | 884227 | held |
| `closed-books` | 814109 | held |
| `crashes` | 410284 | held |
| `damaged-imports` | 973640 | held |
| `disks-reboots` | 126540 | held |
| `disks` | 593376 | held |
| `doled-blocks` | 24865 | held |
| `empty-disks` | 469246 | held |
| `empty-folders` | 14879 | held |
| `entry-point-reboots` | 109822 | held |
| `entry-point` | 449002 | held |
| `evolution-reboots` | 838003 | held |
| `evolution` | 792728 | held |
| `failover` | 955762 | held |
| `fast-clocks` | 581367 | held |
| `files` | 939628 | held |
| `greedy-member` | 877983 | held |
| `grey` | 268675 | held |
| `grown-timeouts` | 950173 | held |
| `hidden-writes` | 69735 | held |
| `interrupted-imports-reboots` | 746055 | held |
| `interrupted-imports` | 494981 | held |
| `key-scopes-reboots` | 619904 | held |
| `key-scopes-unbounded` | 116605 | failed, as expected |
| `key-scopes` | 773620 | held |
| `lost-folders-reboots` | 472500 | held |
| `lost-folders` | 6790 | held |
| `lost-route` | 425735 | held |
| `near-capacity` | 530731 | held |
| `old-disks` | 925176 | held |
| `one-slow-disk` | 557647 | held |
| `overload` | 932279 | held |
| `partitions` | 537208 | **broken** |
| `paused-quorum` | 297451 | held |
| `power-folders-reboots` | 293335 | held |
| `power-folders` | 226083 | held |
| `power-reboots` | 623549 | held |
| `power` | 850707 | held |
| `proxy-faults-reboots` | 368385 | held |
| `proxy-faults` | 844025 | held |
| `proxy-statements` | 783915 | held |
| `quick-reboots` | 703673 | held |
| `restored-folder` | 50263 | held |
| `restored-voter` | 413796 | held |
| `rot` | 433207 | held |
| `slow-disks` | 189638 | held |
| `slow-import` | 159810 | held |
| `slowest-server` | 140411 | held |
| `stalled-chain` | 953235 | held |
| `storm-reboots` | 882121 | held |
| `storm` | 445314 | held |
| `strict-after-clocks` | 180396 | held |
| `subscriptions-reboots` | 381075 | held |
| `subscriptions` | 476101 | held |
| `sync-liars` | 236795 | held |
| `trimmed-logs-reboots` | 456806 | held |
| `trimmed-logs` | 885252 | held |
| `twins` | 96821 | held |
| `two-histories` | 705006 | held |
| `upgrade-after-crash-reboots` | 386716 | held |
| `upgrade-after-crash` | 699575 | failed, as expected |
| `upgrade-from-copies-reboots` | 396230 | held |
| `upgrade-from-copies` | 883748 | held |
| `upgrade-in-turn-reboots` | 56596 | held |
| `upgrade-in-turn` | 487671 | held |
| `upgrade-reboots` | 989737 | held |
| `upgrade` | 77382 | held |
