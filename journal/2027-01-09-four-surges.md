---
area: runs
summary: Reads, writes, lost processor time and a pause on four and twelve validators, and what new clients' surveys cost
---

# Four kinds of surge, with visitors that survey

`scripts/overload` has four more scenarios: twice the reads, twenty times the writes, half the processor time, and a pause of over f. Each lasts 20 s.
From 20 s after it no request may fail, and the p99 of queries and of writes must be under twice its earlier value.

```sh
scripts/overload target/release/troth reads writes half-cpu pause --surveys --share 0.8 --rows 20000 --cores 0.25
scripts/overload target/release/troth reads writes half-cpu pause --surveys --share 0.8 --rows 20000 --cores 0.5 --validators 4
```

## The survey

The benchmark's visitors shared one survey of epochs, where each real new client makes its own. With `--surveys` each does. Among twelve that takes about 2.7 connections for a query in place of 0.2.
The same servers then answered at most 1,089 queries a second in place of 3,485, and four answered 2,768 in place of 3,306.
A refused survey is not repeated, so such a crowd sheds much of its load by itself. Visitors without a survey, who stand for devices that were used within a day, are the harder case.

## Every run

Each cell is one run, with the query p99 in ms before and after. All had six cores for the servers and the load together. No compared answer was wrong.
"Accepting only" is the first half of [the fix of G27](bugs/2027-01-09-bug-G27-an-overload-outlasts-its-cause.md).

| Build and machine | Validators | Surveys | Queries a second | `reads` | `writes` | `half-cpu` | `pause` |
|---|--:|---|--:|---|---|---|---|
| Accepting only, crowded | 4 | Yes | 1,254 | 497; 453 | **49; 12,288** | 132; 229 | **157; 1,172** |
| Accepting only, crowded | 12 | Yes | 321 | 340; 132 | 323; 121 | 130; 66 | 173; 101 |
| The fix, five runs at once (\*) | 4 | Yes | 2,214 | **45; 108** | **41; timeouts** | 58; 68 | **45; 22,217** |
| The same | 12 | Yes | 871 | **421; 207,** but writes 526; 3,088 | **153; timeouts** | 722; 349 | **235; 691** |
| The same | 4 | No | 2,645 | **31; 78** | **35; timeouts** | 48; 43 | **39; 16,548** |
| The same | 12 | No | 2,788 | **140; timeouts** | **230; timeouts** | **190; timeouts** | **348; timeouts** |

Bold runs failed. (\*) The host withheld 242 s of processor time during those ten minutes, and three runs of `reads` had writes of 3 s at the same moment. Whether the load kept up was not recorded.
The older scenarios ran beside them at 3,157 queries a second. Only `surge` passed. `late` and `silent` failed even before their faults, and `kill`, `stall` and `double` stayed collapsed.

On the crowded machine, `double --rate 1500 --cores 0.25` stayed collapsed before the fix, and 2,199 writes failed. With accepting only, no write failed, and waits were normal after 23 s. A development build of the whole fix passed at 1,200.

## Again, with fewer runs at once

The release build then ran with eight cores for each run, three at once, on a quiet machine. A development build had six cores of the crowded one.

| Build | Validators | Surveys | Queries a second | `reads` | `writes` | `half-cpu` | `pause` |
|---|--:|---|--:|---|---|---|---|
| Release, `--cores 0.4` | 4 | Yes | 2,134 | 54; 87 | **66; 17,269,** and 85 writes failed | 54; 57 | **57; 10,592** |
| Release | 12 | Yes | 1,266 | **182; 491** | **205; 20,152** | 146; 171 | **118; 297** |
| Development | 4 | Yes | 900 | **50; 148** | **51; 1,977** | 189; 110 | 54; 54 |

At `--rate 2300 --cores 0.25 --rows 20000`, which is two thirds of the most that those servers had answered, `kill`, `stall`, `double`, `late`, `silent` and `surge` all passed. `stall` had its expected failure, of 50 writes.
The promise checker's `overload` and `near-capacity` each held once, with the development build.

## What is left

**The target is missed.** Five of those twelve runs passed. Three more had recovered, but to between two and three times the earlier p99. The other four were still overloaded after 20 s: every surge of writes, and one pause among four.
In those four the load itself ran 0.8 to 2.7 s late, which wastes handshakes, and its share was not measured. In the one that was traced, writes went on taking the servers' time for 10 s after the surge, and the queries that were refused until then went on calling for their 20 s.
Among four, a pause has no proof of a stall, so every query of those 20 s waits, and brings a new visitor.
