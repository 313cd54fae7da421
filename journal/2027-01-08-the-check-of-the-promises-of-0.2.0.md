---
area: runs
summary: In 68 runs from outside no answer was wrong and no write was lost, but four scenarios missed a limit on time
---

# The check of the promises of 0.2.0

An independent review, which wrote none of Troth's code, listed [86 promises](../promise-check/PROMISES.md) and extended [the checker](../promise-check/README.md) to 64 of them. It then ran all 57 scenarios once on an optimised build of f676edd1, on new seeds.
They ran seven at a time on 32 cores, at a load average of 20 to 240. 53 held, and four broke a promise. 11 further runs followed on the same build, and none is left out.

**All 1,810,129 verified answers were right, and all 357,595 confirmed writes were kept.** The checker caught all 52 doctored records.

## What broke

None of these is fixed. Each costs time, and none gives a wrong answer or loses a write.

1. **An import over 256 kbit/s gave up, with no faulty server** (promise 34, `slow-import`, seed 321650). It stopped at 26,470 of 29,992 rows, and said to run it again. Four servers had answered, "but another header had come meanwhile", and eight were late.
   The cause is not known. The same seed held in a second run, and three runs at 75de495b held, which is too few to say whether the fault is new.
2. **The chain stood for 11.6 s beside one slow disk and three dead servers** (promise 10, `one-slow-disk`, seed 855294), where the scenario allows 10 s. The slow server was 6.3 s behind when the others were killed, and a later gap took 10.3 s.
   No request failed of a client that reached all servers, and the slowest took 19.5 s. The scenario looks only once in 10 s, so it can miss a gap of under 20 s.
   A second run, on seed 221563 and a nearly quiet machine, failed at the same point with a gap of 11.3 s. So a crowded machine is not the cause.
3. **A new client beside three paused servers has a p99 of 641 ms,** where the target is 600 (promise 79, `failover`, seed 782735). It was 639 ms at 75de495b. Of 1,315 first queries, 255 took 0.3 to 0.5 s, 58 took 0.6 s and 3 took 2.1 s.
   So the third call is made at 0.6 s, and not at 0.3 s. Probably that is because a paused server's kernel still accepts a connection, which without TLS then counts as open. Beside dead servers the target was met.
4. **A client that reached only liars got its timeout after 17.1 s of 12** (promise 11, `subscriptions`, seed 967635). A liar had sent a true page, which earned time back.
   That is [the known limit of long answers](../docs/limits.md#long-answers), but this query asked for only 20 rows.

## Every promise

A check is one answer, write, header or probe that bears on the promise. The counts are of all 68 runs. [The checker's manual](../promise-check/README.md#what-it-cannot-see) names the tests of the promises that it leaves out.

| # | Promise | Runs | Checked | Broken |
|--:|---|--:|--:|--:|
| 1 | saved only with a quorum's signatures | 66 | 25,128 | 0 |
| 2 | saved writes survive f liars | 36 | 271,105 | 0 |
| 3 | saved writes survive crashes and power loss | 42 | 263,916 | 0 |
| 4 | one header at each height | 67 | 2,247,683 | 0 |
| 5 | an answer is exactly the full result | 67 | 1,808,241 | 0 |
| 6 | at a named committed height | 67 | 1,904,322 | 0 |
| 7 | no older than the client's newest header | 67 | 1,810,139 | 0 |
| 8 | a commit had no conflict | 65 | 90,838 | 0 |
| 9 | otherwise it visibly aborts | 64 | 25,438 | 0 |
| 10 | requests finish | 67 | 1,628,970 | **2** |
| 11 | otherwise a timeout or refusal, and no hang | 67 | 2,258,948 | **1** |
| 12 | a fault costs only time | 59 | 260 | 0 |
| 13 | a restored server catches up before it votes | 68 | 1,977 | 0 |
| 14 | a restored server catches up before it answers | 28 | 131 | 0 |
| 15 | confirmed data is never lost | 67 | 365,930 | 0 |
| 16 | keys and the founding are never lost | 1 | 2 | 0 |
| 17 | no lie is accepted | 37 | 90,871 | 0 |
| 18 | bad updates change nothing | 66 | 435,570 | 0 |
| 19 | each server holds every version | 67 | 95,813 | 0 |
| 20 | a client keeps little | 67 | 44,611 | 0 |
| 21 | A range proof stays close to its result's size | 0 | not by this checker | |
| 22 | The peak is carried, and hashing does not stall consensus | 0 | not by this checker | |
| 23 | A hot fund sets off no storm of aborts | 0 | not by this checker | |
| 24 | every outcome is final | 65 | 56,379 | 0 |
| 25 | a write applies at most once | 66 | 426,736 | 0 |
| 26 | an outcome can be found out later | 64 | 9,322 | 0 |
| 27 | transactions run whole, in one order | 68 | 1,956 | 0 |
| 28 | nothing but a conflict aborts | 64 | 25,438 | 0 |
| 29 | rules are enforced, and only they reject | 65 | 394,179 | 0 |
| 30 | a transaction reads one height | 64 | 21,801 | 0 |
| 31 | guards | 64 | 10,883 | 0 |
| 32 | A failed statement or `BEGIN` spoils its transaction | 0 | not by this checker | |
| 33 | only a member grants keys, and a revoked one is dead | 1 | 950 | 0 |
| 34 | imports | 7 | 133 | **2** |
| 35 | no member shuts out another | 2 | 2 | 0 |
| 36 | One transaction takes a core at most 500 ms on data in memory | 0 | not by this checker | |
| 37 | answers are at most --max-age old | 67 | 1,569,372 | 0 |
| 38 | --strict | 66 | 7,595 | 0 |
| 39 | all pages show one height | 38 | 922 | 0 |
| 40 | a client that meets a fork stops | 2 | 4 | 0 |
| 41 | a phone's clock dates no answer | 66 | 36,869 | 0 |
| 42 | mirrors | 67 | 67,285 | 0 |
| 43 | a statement means what it means in PostgreSQL | 1 | 6 | 0 |
| 44 | A saved answer can be checked offline, and passes for no other query or date | 0 | not by this checker | |
| 45 | One liar costs a client bounded bytes, memory and time | 0 | not by this checker | |
| 46 | headers form one chain | 67 | 32,770 | 0 |
| 47 | the proxy | 2 | 4,393 | 0 |
| 48 | The TypeScript package and the bindings keep 4 to 11 and 24 to 26 | 0 | not by this checker | |
| 49 | The app trusts one network, asks before it changes, and keeps staff's keys and pending entries | 0 | not by this checker | |
| 50 | no server crashes | 68 | 3,267 | 0 |
| 51 | all servers compute the same header | 68 | 961 | 0 |
| 52 | a full disk stops a server cleanly | 2 | 28 | 0 |
| 53 | a damaged server mends itself | 4 | 21 | 0 |
| 54 | a state sync survives liars | 1 | 2 | 0 |
| 55 | a server's wrong clock is harmless | 3 | 14 | 0 |
| 56 | A server's status, health checks and metrics say when it is behind, stalled or wrongly timed | 0 | not by this checker | |
| 57 | a server stays within its memory | 1 | 42 | 0 |
| 58 | an overload ends when its cause does | 1 | 8 | 0 |
| 59 | A stranger's flood gets only what others leave, and its memory is bounded | 0 | not by this checker | |
| 60 | A faulty validator costs only its turn, and bounded memory, log and bandwidth | 0 | not by this checker | |
| 61 | Every table can be paged and state-synced, whatever its keys | 0 | not by this checker | |
| 62 | TLS keeps queries private, is trusted for no answer, and a bad renewal keeps the old certificate | 0 | not by this checker | |
| 63 | The protocol's document is enough for another verifier | 0 | not by this checker | |
| 64 | the network changes by agreement, and goes on meanwhile | 3 | 92 | 0 |
| 65 | a client follows by itself | 2 | 4 | 0 |
| 66 | only the present members' approvals count | 3 | 32 | 0 |
| 67 | a change of the schema keeps every answer right | 2 | 75,845 | 0 |
| 68 | an upgrade loses nothing | 4 | 38,366 | 0 |
| 69 | an old client is refused, and never misled | 4 | 246 | 0 |
| 70 | a proven stall ends a query at once | 16 | 62,733 | 0 |
| 71 | partial indexes and ORs hide no row | 1 | 21,761 | 0 |
| 72 | a backup holds every earlier write, and restarts the network | 1 | 25 | 0 |
| 73 | a backup is whole or is refused | 1 | 12 | 0 |
| 74 | a validator is restored into a running network | 1 | 7 | 0 |
| 75 | closed books | 1 | 4,011 | 0 |
| 76 | a key stays within its scope | 1 | 1,456 | 0 |
| 77 | a subscriber's record equals the history | 1 | 17,599 | 0 |
| 78 | a subscriber hears within 2 s | 1 | 1 | 0 |
| 79 | a new client soon leaves a silent server | 1 | 2 | **1** |
| 80 | Stored data opens in every later release. A difference of version is reported as that, and a server that lacks the rules stops and says so | 0 | not by this checker | |
| 81 | Retired keys can neither deceive nor stop a client that knows of their retirement | 0 | not by this checker | |
| 82 | A script that is cut off or has lost a part writes nothing that was not meant | 0 | not by this checker | |
| 83 | `AS OF` a write's time holds that write, and such an answer never changes | 0 | not by this checker | |
| 84 | An age is called proven only if validators signed it for that query | 0 | not by this checker | |
| 85 | Generated values are the same on every validator, and racing upserts lose nothing | 0 | not by this checker | |
| 86 | A query over the caller's budget of proof is refused, and liars cannot have one refused that fits | 0 | not by this checker | |

## Every scenario once

A timeout, a refusal or an `unknown` breaks no promise if it overlaps a fault of more than f servers or an overload, or if its client can reach no sound server. A proven stall ends queries at once, so scenarios with one have many.

| Scenario | Seed | Answers verified | Queries timed out or refused | Writes committed | Writes unknown | Broken promises |
|---|--:|--:|--:|--:|--:|---|
| absence | 401143 | 66,770 | 68 | 13,852 | 49 | none |
| approvals | 419435 | 1,634 | 4 | 0 | 0 | none |
| audits | 88419 | 21,761 | 128 | 5,755 | 13 | none |
| backups | 735402 | 17,100 | 13 | 3,834 | 14 | none |
| bare-quorum | 241048 | 39,993 | 3,692 | 8,312 | 22 | none |
| capped-memory | 72432 | 9,359 | 0 | 2,121 | 0 | none |
| clocks | 738481 | 71,049 | 89 | 17,129 | 53 | none |
| closed-books | 259096 | 11,735 | 28 | 1,187 | 0 | none |
| crashes | 771754 | 47,810 | 1,138 | 10,814 | 40 | none |
| damaged-imports | 919111 | 4,956 | 14 | 1,077 | 8 | none |
| disks | 133484 | 62,478 | 63 | 13,928 | 48 | none |
| doled-blocks | 442045 | 5,788 | 1 | 1,336 | 1 | none |
| empty-disks | 902567 | 12,159 | 2,181 | 2,368 | 74 | none |
| empty-folders | 440067 | 12,588 | 2,236 | 2,416 | 74 | none |
| entry-point | 832821 | 8,025 | 9 | 2,045 | 8 | none |
| evolution | 33851 | 40,288 | 40 | 8,849 | 28 | none |
| failover | 782735 | 12,536 | 6 | 2,121 | 6 | **79** |
| fast-clocks | 461465 | 4,857 | 0 | 1,785 | 0 | none |
| files | 908749 | 3,056 | 0 | 665 | 0 | none |
| greedy-member | 456903 | 14,130 | 0 | 3,195 | 0 | none |
| grey | 932833 | 80,020 | 109 | 16,027 | 67 | none |
| grown-timeouts | 396072 | 14,232 | 265 | 3,472 | 263 | none |
| hidden-writes | 254757 | 5,042 | 0 | 1,207 | 0 | none |
| interrupted-imports | 949428 | 16,259 | 77 | 3,319 | 28 | none |
| key-scopes | 713043 | 8,788 | 26 | 2,318 | 322 | none |
| lost-folders | 141109 | 60,068 | 73 | 13,579 | 52 | none |
| lost-route | 691355 | 43,948 | 54 | 10,216 | 32 | none |
| near-capacity | 311200 | 35,922 | 0 | 0 | 0 | none |
| old-disks | 888032 | 18,349 | 0 | 4,274 | 0 | none |
| one-slow-disk | 855294 | 49,568 | 12 | 6,688 | 9 | **10** |
| overload | 203252 | 12,529 | 13 | 3,841 | 9 | none |
| partitions | 49894 | 51,893 | 86 | 10,556 | 39 | none |
| paused-quorum | 128177 | 34,126 | 5,650 | 5,905 | 181 | none |
| power-folders | 790905 | 36,920 | 57 | 9,853 | 39 | none |
| power | 231817 | 36,537 | 52 | 9,646 | 35 | none |
| proxy-faults | 670087 | 15,168 | 64 | 3,091 | 24 | none |
| proxy-statements | 105596 | 1,044 | 8 | 213 | 2 | none |
| quick | 452362 | 47,336 | 67 | 10,307 | 37 | none |
| restored-folder | 597994 | 17,758 | 3 | 3,765 | 3 | none |
| restored-voter | 840402 | 17,683 | 348 | 3,486 | 3 | none |
| rot | 544804 | 61,482 | 57 | 13,060 | 40 | none |
| selftest | 779880 | 16,282 | 14 | 3,218 | 11 | none |
| slow-disks | 203154 | 23,489 | 0 | 2,382 | 0 | none |
| slow-import | 321650 | 15,980 | 0 | 3,619 | 0 | **34** |
| slowest-server | 174580 | 15,164 | 0 | 3,296 | 0 | none |
| stalled-chain | 222775 | 15,714 | 11,107 | 1,223 | 130 | none |
| storm | 490664 | 43,053 | 72 | 9,124 | 39 | none |
| strict-after-clocks | 221627 | 6,448 | 12 | 1,681 | 0 | none |
| subscriptions | 967635 | 20,326 | 76 | 7,438 | 30 | **11** |
| sync-liars | 301155 | 3,379 | 0 | 740 | 0 | none |
| trimmed-logs | 263513 | 14,965 | 48 | 3,457 | 76 | none |
| twins | 732117 | 63,830 | 2,344 | 7,028 | 34 | none |
| two-histories | 404392 | 0 | 0 | 0 | 0 | none |
| upgrade-after-crash | 722494 | 11,286 | 156 | 3,822 | 152 | none |
| upgrade-from-copies | 646608 | 12,141 | 129 | 4,011 | 142 | none |
| upgrade-in-turn | 683792 | 15,402 | 421 | 4,620 | 238 | none |
| upgrade | 513960 | 11,825 | 91 | 3,873 | 101 | none |

- In `subscriptions`, 5,943 changes were heard after a median of 0.60 s from the sending of the write. The p99 was 1.05 s, and the longest took 1.63 s.
- In `overload`, the p99 was 31 ms before the crowd, and 59 and 22 ms from 10 s after it. During it, clients that were already connected had a p99 of 27 and 30 s. The scenario asks only that some of them are served in every 10 s.

## Further runs on the same build

`disks` on seed 107568 and `evolution` on seed 157234 had broken promises 11, 12 and 64 on a debug build and a crowded machine. The other runs look for how often the failures above recur, and do not replace them.

| Scenario | Seed | Answers verified | Queries timed out or refused | Writes committed | Writes unknown | Broken promises |
|---|--:|--:|--:|--:|--:|---|
| crashes --load 5 | 806531 | 111,199 | 1,064 | 12,006 | 48 | none |
| disks | 107568 | 59,303 | 59 | 13,151 | 43 | none |
| evolution | 157234 | 41,932 | 48 | 9,116 | 22 | none |
| one-slow-disk | 221563 | 50,559 | 12 | 6,845 | 12 | **10** |
| slow-disks | 559318 | 23,915 | 0 | 2,431 | 0 | none |
| slow-disks | 964145 | 24,519 | 0 | 2,427 | 0 | none |
| slow-disks | 176903 | 24,549 | 0 | 2,527 | 0 | none |
| slow-import | 321650 | 14,701 | 0 | 3,395 | 0 | none |
| slow-import | 314633 | 11,452 | 0 | 2,619 | 0 | none |
| slow-import | 669506 | 13,663 | 0 | 3,173 | 0 | none |
| slow-import | 940136 | 12,309 | 0 | 2,761 | 0 | none |

In the two runs of `evolution`, writes paused for 0.4 to 1.1 s at a boundary, and a phone paid about 1,515 bytes for each epoch.

Three fixes came after f676edd1, so none of those runs had them: d5099ac8 to `RETURNING`, a4089ce2 to an error code of the proxy, and d1cc93a0 to workbooks.
Five scenarios then ran once on 1658454e, which has them, and every promise held: `quick` 275314, `proxy-statements` 55986, `proxy-faults` 13612, `damaged-imports` 518192 and `interrupted-imports` 443354. The tables do not count these.

## What was made stricter

`evolution` was written by the author of the feature. The review changed it in these ways, and loosened no limit of any older scenario.

- It timed the pause for 10 s from the sending of `ENACT`, which a liar can delay. It now goes on until the new epoch confirms a write, and counts only each block's first confirmation.
- Its phone was allowed a whole catalogue beside 2 KB for each epoch. A second phone is now allowed only the 2 KB. It paid 4,603 bytes for three epochs at 75de495b.
- It did not check who was in the new committee, that the new member's approval counts, which index a query used, or that the new column and constraint work.
- It tried no replaced key, dropped member or approval of another network. `approvals` does.

It still sets the rules to the version that already runs, since there is no later one, and its liars are proxies that cast no false vote.

## Runs before the final build

These were made at 75de495b, while the new scenarios were written and the load average was between 110 and 1,000. 25 runs held. These did not, although none had a wrong answer or a lost write:

| Scenario and seed | Broken | Why |
|---|---|---|
| `evolution` 157234 | 11 | As in 4 above, after 18.9 s. Its pauses were 1.7, 1.9 and 1.2 s. |
| `twins` 595627, `proxy-faults` 374600, `upgrade-after-crash` 600694 | 10, 70, and 42 in the second | The chain stood for 10 to 33 s, probably because servers were starved of CPU. A stall of over 10 s now ends queries at once, where 0.1.0 waited and often finished. |
| `key-scopes` 45205, `greedy-member` 880515, `twins` 818878 | 12, 42, or could not run | A mirror or a twin crawled for the same two minutes in all three, and in a fourth run that another review made. |
| `overload` 644089, 811476 | 12, 58, and 15 in the first | Its two cores were shared with other work, and three restarted servers were not current within 90 s. In the first, a recovery had a p99 of 842 ms, and some of the last reads timed out. |
| `subscriptions` 712669, 991067 | 78 | The p99 was 2.4 and 3.1 s. In the second, the late writes themselves took about 2 s to be confirmed. |
| `failover` 366368 | 79 | As in 3 above. |

Six more runs failed through mistakes in the first drafts of the new scenarios, or in setting them up. Seven launches failed before they had started a server.

| Scenario and seed | The mistake, and the change |
|---|---|
| `audits` 422704 | `NOT (a <> x AND b <> y)` is not split like an `OR`, and took 2 MB in several pages, which may outlast a timeout (10, 11). That question now covers 2,500 ids. |
| `key-scopes` 24995 | One key used up its member's 4 MB of rejections, after which the documents allow a refusal without a receipt (10). It now stops after 40 rejections. |
| `subscriptions` 91720 | It waited for cursors to reach the present, but they move only with a change (77). It now ends with a write that changes every result. Its p99 was 8.3 s (78). |
| `overload` 340800 | The crowd did not overload three cores. It now has four processes, and the servers have two cores. |
| `approvals` 102231 | The command refused to sign online with a stranger's key. It now signs offline. |
| `closed-books` | It expected a column that the schema did not have yet, so its replay differed from the servers' rows. |
