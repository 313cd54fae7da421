---
area: runs
summary: No answer was wrong and no write was lost; four runs on a crowded machine missed a limit on time, and some scenarios were not run
---

# The check of the promises after 0.2.0

An independent review, which wrote none of the product's code, ran [the checker](../promise-check/README.md) on a release build of f40185e2.
It made 62 runs of 47 of the 58 scenarios, and 4 broke a promise. All seeds were new but four, which had broken a promise [on 0.2.0](2027-01-08-the-check-of-the-promises-of-0.2.0.md).

**All 1,401,425 verified answers were right, and all 319,977 confirmed writes were kept.**

**The check is incomplete.** Time ran out before `greedy-member`, `grown-timeouts`, `entry-point`, `sync-liars`, `doled-blocks`, `trimmed-logs`, `backups`, `upgrade-in-turn`, `upgrade-from-copies`, `approvals`, `key-scopes`. Some others ran twice, through a mistake in scheduling them.
The build lacks 26c732e6, which refuses one more form of date in imports.
`golden/check_upgrade.py` kept every confirmed write in all four ways from 0.1.0, on four servers. It cannot start from 0.2.0, since it expects an epoch under rules 1.

Nine or more runs shared 24 cores. The load average was 220 to 670 during the four runs below, and 110 to 320 afterwards.

## What broke

None of these is fixed. The crowded machine may explain each, but that is not proven.

1. **`near-capacity`, promise 10.** With three servers dead, 966 of 9,060 queries timed out. The same seed then ran on 0.2.0 and on this build side by side, at a load of about 270.
   Both held, with no timeout, and their slowest queries beside the dead servers took 6.0 and 6.1 s. The tables do not count those two runs. A server that is starved of CPU may take late stamps for a full link, which was not examined.
2. **`overload`, promises 12 and 58.** One of three restarted servers was not current 90 s after the crowd had left. Waits were normal again, with a p99 of 343 and 173 ms.
3. **`subscriptions` 465108, promise 78.** The p99 from a write to its subscriber was 6.3 s, against 2 s. The other run had 1.91 s.
4. **`evolution`, promise 64.** Writes paused for 2.56 s at the first boundary, against 2 s.

The checker caught 68 of 70 doctored records. The 2 others belong to runs 3 and 4, whose true records already broke the same check, so that doctoring could add no breach.

## The seeds that broke on 0.2.0

| Scenario and seed | Then | Now |
|---|---|---|
| `one-slow-disk` 855294 | Headers came 11.6 s apart | It held, with 7.9 s |
| `slow-import` 321650 | The import gave up | It held. It had also held in a second run on 0.2.0 |
| `subscriptions` 967635 | A timeout came after 17.1 s of 12 | It held |
| `failover` 782735 | A p99 of 641 ms | It held. The two runs had 505 and 551 ms |

## Every promise

| # | Promise | Runs | Checked | Broken |
|--:|---|--:|--:|--:|
| 1 | saved only with a quorum's signatures | 59 | 22,348 | 0 |
| 2 | saved writes survive f liars | 34 | 245,774 | 0 |
| 3 | saved writes survive crashes and power loss | 40 | 256,630 | 0 |
| 4 | one header at each height | 60 | 1,790,170 | 0 |
| 5 | an answer is exactly the full result | 60 | 1,399,733 | 0 |
| 6 | at a named committed height | 60 | 1,482,345 | 0 |
| 7 | no older than the client's newest header | 60 | 1,401,445 | 0 |
| 8 | a commit had no conflict | 59 | 71,146 | 0 |
| 9 | otherwise it visibly aborts | 58 | 22,906 | 0 |
| 10 | requests finish | 60 | 1,250,894 | **966** |
| 11 | otherwise a timeout or refusal, and no hang | 60 | 1,800,441 | 0 |
| 12 | a fault costs only time | 54 | 226 | **1** |
| 13 | a restored server catches up before it votes | 62 | 1,802 | 0 |
| 14 | a restored server catches up before it answers | 29 | 111 | 0 |
| 15 | confirmed data is never lost | 60 | 326,998 | 0 |
| 16 | keys and the founding are never lost | 2 | 4 | 0 |
| 17 | no lie is accepted | 34 | 85,248 | 0 |
| 18 | bad updates change nothing | 59 | 388,969 | 0 |
| 19 | each server holds every version | 60 | 82,372 | 0 |
| 20 | a client keeps little | 60 | 40,893 | 0 |
| 21 | A range proof stays close to its result's size | 0 | not by this checker | |
| 22 | The peak is carried, and hashing does not stall consensus | 0 | not by this checker | |
| 23 | A hot fund sets off no storm of aborts | 0 | not by this checker | |
| 24 | every outcome is final | 59 | 47,699 | 0 |
| 25 | a write applies at most once | 59 | 381,424 | 0 |
| 26 | an outcome can be found out later | 58 | 7,437 | 0 |
| 27 | transactions run whole, in one order | 62 | 1,754 | 0 |
| 28 | nothing but a conflict aborts | 58 | 22,906 | 0 |
| 29 | rules are enforced, and only they reject | 59 | 349,311 | 0 |
| 30 | a transaction reads one height | 58 | 17,759 | 0 |
| 31 | guards | 58 | 8,948 | 0 |
| 32 | A failed statement or `BEGIN` spoils its transaction | 0 | not by this checker | |
| 33 | only a member grants keys, and a revoked one is dead | 0 | **not run** | |
| 34 | imports | 6 | 282 | 0 |
| 35 | no member shuts out another | 1 | 1 | 0 |
| 36 | One transaction takes a core at most 500 ms on data in memory | 0 | not by this checker | |
| 37 | answers are at most --max-age old | 60 | 1,201,502 | 0 |
| 38 | --strict | 59 | 6,507 | 0 |
| 39 | all pages show one height | 39 | 2,770 | 0 |
| 40 | a client that meets a fork stops | 2 | 6 | 0 |
| 41 | a phone's clock dates no answer | 59 | 31,937 | 0 |
| 42 | mirrors | 60 | 56,002 | 0 |
| 43 | a statement means what it means in PostgreSQL | 2 | 12 | 0 |
| 44 | A saved answer can be checked offline, and passes for no other query or date | 0 | not by this checker | |
| 45 | One liar costs a client bounded bytes, memory and time | 0 | not by this checker | |
| 46 | headers form one chain | 60 | 31,298 | 0 |
| 47 | the proxy | 3 | 4,160 | 0 |
| 48 | The TypeScript package and the bindings keep 4 to 11 and 24 to 26 | 0 | not by this checker | |
| 49 | The app trusts one network, asks before it changes, and keeps staff's keys and pending entries | 0 | not by this checker | |
| 50 | no server crashes | 62 | 3,016 | 0 |
| 51 | all servers compute the same header | 62 | 877 | 0 |
| 52 | a full disk stops a server cleanly | 1 | 14 | 0 |
| 53 | a damaged server mends itself | 3 | 19 | 0 |
| 54 | a state sync survives liars | 0 | **not run** | |
| 55 | a server's wrong clock is harmless | 3 | 14 | 0 |
| 56 | A server's status, health checks and metrics say when it is behind, stalled or wrongly timed | 0 | not by this checker | |
| 57 | a server stays within its memory | 1 | 42 | 0 |
| 58 | an overload ends when its cause does | 1 | 8 | **1** |
| 59 | A stranger's flood gets only what others leave, and its memory is bounded | 0 | not by this checker | |
| 60 | A faulty validator costs only its turn, and bounded memory, log and bandwidth | 0 | not by this checker | |
| 61 | Every table can be paged and state-synced, whatever its keys | 0 | not by this checker | |
| 62 | TLS keeps queries private, is trusted for no answer, and a bad renewal keeps the old certificate | 0 | not by this checker | |
| 63 | The protocol's document is enough for another verifier | 0 | not by this checker | |
| 64 | the network changes by agreement, and goes on meanwhile | 2 | 78 | **1** |
| 65 | a client follows by itself | 2 | 4 | 0 |
| 66 | only the present members' approvals count | 2 | 24 | 0 |
| 67 | a change of the schema keeps every answer right | 2 | 85,704 | 0 |
| 68 | an upgrade loses nothing | 3 | 18,997 | 0 |
| 69 | an old client is refused, and never misled | 2 | 123 | 0 |
| 70 | a proven stall ends a query at once | 17 | 54,654 | 0 |
| 71 | partial indexes and ORs hide no row | 2 | 32,597 | 0 |
| 72 | a backup holds every earlier write, and restarts the network | 0 | **not run** | |
| 73 | a backup is whole or is refused | 0 | **not run** | |
| 74 | a validator is restored into a running network | 0 | **not run** | |
| 75 | closed books | 1 | 3,514 | 0 |
| 76 | a key stays within its scope | 0 | **not run** | |
| 77 | a subscriber's record equals the history | 2 | 21,359 | 0 |
| 78 | a subscriber hears within 2 s | 2 | 2 | **1** |
| 79 | a new client soon leaves a silent server | 2 | 4 | 0 |
| 80 | Stored data opens in every later release. A difference of version is reported as that, and a server that lacks the rules stops and says so | 0 | not by this checker | |
| 81 | Retired keys can neither deceive nor stop a client that knows of their retirement | 0 | not by this checker | |
| 82 | A script that is cut off or has lost a part writes nothing that was not meant | 0 | not by this checker | |
| 83 | `AS OF` a write's time holds that write, and such an answer never changes | 0 | not by this checker | |
| 84 | An age is called proven only if validators signed it for that query | 0 | not by this checker | |
| 85 | Generated values are the same on every validator, and racing upserts lose nothing | 0 | not by this checker | |
| 86 | A query over the caller's budget of proof is refused, and liars cannot have one refused that fits | 0 | not by this checker | |

## Every run

| Scenario | Seed | Answers verified | Queries timed out or refused | Writes committed | Writes unknown | Broken promises |
|---|--:|--:|--:|--:|--:|---|
| absence | 933956 | 48,080 | 63 | 9,356 | 53 | none |
| audits | 151713 | 15,829 | 111 | 5,808 | 27 | none |
| audits | 263595 | 16,768 | 142 | 5,466 | 23 | none |
| bare-quorum | 333761 | 39,384 | 3,386 | 8,436 | 15 | none |
| byzantine-evolution | 951961 | 52,038 | 115 | 12,606 | 105 | none |
| capped-memory | 29449 | 10,213 | 0 | 2,321 | 0 | none |
| clocks | 707097 | 54,343 | 94 | 15,503 | 52 | none |
| closed-books | 773341 | 10,101 | 24 | 1,115 | 0 | none |
| crashes | 744552 | 43,994 | 433 | 11,212 | 45 | none |
| damaged-imports | 546898 | 4,618 | 15 | 1,019 | 5 | none |
| damaged-imports | 972558 | 4,757 | 15 | 1,021 | 11 | none |
| disks | 8169 | 64,062 | 89 | 15,617 | 60 | none |
| empty-disks | 105817 | 12,378 | 2,334 | 2,621 | 74 | none |
| empty-disks | 478045 | 11,521 | 2,248 | 2,517 | 74 | none |
| empty-folders | 532242 | 11,397 | 2,167 | 2,392 | 74 | none |
| evolution | 715502 | 44,278 | 71 | 11,229 | 43 | **64** |
| failover | 557476 | 11,793 | 6 | 2,181 | 6 | none |
| failover | 782735 | 10,071 | 6 | 1,845 | 6 | none |
| fast-clocks | 946940 | 4,020 | 0 | 1,669 | 0 | none |
| files | 108685 | 3,495 | 0 | 884 | 0 | none |
| files | 442318 | 2,941 | 0 | 716 | 0 | none |
| grey | 76807 | 43,486 | 90 | 9,459 | 74 | none |
| hidden-writes | 683118 | 5,341 | 0 | 1,288 | 0 | none |
| interrupted-imports | 680221 | 17,599 | 103 | 3,604 | 32 | none |
| interrupted-imports | 775053 | 17,961 | 256 | 3,733 | 33 | none |
| lost-folders | 320306 | 60,908 | 134 | 15,108 | 103 | none |
| lost-route | 292064 | 43,838 | 48 | 10,282 | 31 | none |
| near-capacity | 699390 | 25,750 | 966 | 0 | 0 | **10** |
| old-disks | 762783 | 15,786 | 0 | 3,872 | 0 | none |
| old-disks | 900204 | 17,122 | 0 | 3,998 | 0 | none |
| one-slow-disk | 389409 | 44,758 | 12 | 6,330 | 10 | none |
| one-slow-disk | 855294 | 32,698 | 12 | 4,937 | 12 | none |
| overload | 23601 | 13,154 | 9 | 4,289 | 8 | **12, 58** |
| partitions | 815339 | 41,095 | 91 | 9,565 | 45 | none |
| paused-quorum | 809907 | 31,646 | 6,215 | 6,231 | 167 | none |
| power-folders | 483002 | 33,441 | 60 | 9,433 | 40 | none |
| power | 19767 | 35,685 | 70 | 10,156 | 38 | none |
| proxy-faults | 360599 | 15,595 | 37 | 3,233 | 31 | none |
| proxy-statements | 598446 | 921 | 5 | 215 | 2 | none |
| proxy-statements | 862470 | 1,114 | 6 | 236 | 2 | none |
| quick | 636688 | 40,398 | 63 | 9,206 | 28 | none |
| restored-folder | 182235 | 18,206 | 29 | 4,262 | 3 | none |
| restored-folder | 568292 | 14,339 | 71 | 2,964 | 3 | none |
| restored-voter | 404638 | 13,317 | 65 | 3,283 | 3 | none |
| restored-voter | 950658 | 16,543 | 42 | 3,620 | 3 | none |
| rot | 348638 | 97,710 | 114 | 23,472 | 78 | none |
| selftest | 267447 | 14,406 | 16 | 3,297 | 11 | none |
| selftest | 483350 | 13,078 | 20 | 2,990 | 11 | none |
| slow-disks | 336050 | 22,773 | 0 | 2,476 | 0 | none |
| slow-import | 321650 | 8,156 | 0 | 2,085 | 0 | none |
| slow-import | 806595 | 7,622 | 0 | 1,892 | 0 | none |
| slowest-server | 688282 | 16,230 | 0 | 3,845 | 0 | none |
| stalled-chain | 67814 | 8,857 | 6,636 | 986 | 144 | none |
| storm | 141988 | 33,197 | 78 | 8,650 | 49 | none |
| strict-after-clocks | 732048 | 6,285 | 12 | 1,727 | 0 | none |
| subscriptions | 465108 | 11,513 | 59 | 4,638 | 39 | **78** |
| subscriptions | 967635 | 14,617 | 39 | 5,698 | 34 | none |
| twins | 373185 | 48,091 | 2,726 | 5,526 | 40 | none |
| two-histories | 231602 | 0 | 0 | 0 | 0 | none |
| two-histories | 622174 | 0 | 0 | 0 | 0 | none |
| upgrade-after-crash | 166582 | 11,143 | 112 | 4,049 | 108 | none |
| upgrade | 120635 | 10,965 | 84 | 3,808 | 97 | none |
