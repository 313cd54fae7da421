---
area: runs
summary: Tests of the first fixes found 17 more bugs; what held, the promises that they checked, and their leads
---

# Three more independent tests

Three tests of cf1274bb, each of under an hour on real processes, found 17 bugs. None lost a confirmed write or had a false proof accepted. [The index of bugs](bugs/README.md) has each one.

| Area | Losses | Wrong rows or answers | Halts | Other |
|---|---|---|---|---|
| The core, and a record against the promises | DA1 | | DA2, DA3 | |
| Clients and connectors | DB5 | DB3, DB4, DB8, DB10 | | DB1, DB2, DB6, DB7, DB9 |
| The operator's tools | | | DC1 to DC4 | |

Nine of the ten in clients lay in or beside earlier fixes. Reviews and tests of the next fixes found more, most of them caused by those fixes: DR in the restart rule, DG in recovery and imports, DF in the proxy, imports and the app, and DM where the restart rule meets recovery. DL1 and DL2 came from the project's own tests.

## What held

- A record of 11,214 queries and 9,926 transactions, on twelve validators under 23 faults and 56 epochs, matched a replay in PostgreSQL.
- Through 46 changes of epoch, 32 of them beside a twin, writes, strict reads and subscribers matched a model.
- So did 940 MB of data under kills, on servers that were told of 1,115 MB. That cap was not enforced.
- The guides' recipes passed 571 checks in random order. 231 saved answers and 48 imports of the three earlier releases opened or went on rightly, and backups bore 67 kills and errors at chosen system calls.
- Node bore 8,200 hostile replies. Of 1,507 payments from Python, 1,251 were cancelled, and none was stored twice.

## The 67 promises that no record had checked

This test checked 45, many only in part. It saw 16 broken (DA1), and the other two tests broke some of 116 to 123, and 143. Only the project's own tests stand behind 49 and 131 to 134.
It did not reach 21, 23, 60, 61, 63, 75, 86, 89, 96, 97, 100, 102, 103, 105, 106, 108, 110, 145, 149 and 152. [The earlier test](2027-01-09-three-independent-tests.md) had checked all of those at least in part, except 63.
One machine cannot check 22, which needs twelve quiet ones. Nor can an unchanged build check 144.

## Leads that were not followed

- **One restart from copies lacked three confirmed rows.** Its only intact disk was that of a newcomer, killed a second after its admission and before it had caught up. It probably never had them, but that disk was not read. Fifteen like runs kept every row.
- A silenced twin logs "do not vouch for it", and then also the usual advice to vouch if its folder was only moved.
- By the code, `watch --cursor` stores only a height. After a second history, or on another network, it would skip the changes up to that height.
- A backup's `network.json` is not brought up to date after moves, yet the guide hands it to all validators.
- `troth status` shows a validator that is down as ready, if another has taken its address.
- By the code, a returning validator could retire before it stops at a fork, if the two histories number their signers alike.
- Three liars that sent endless empty gzip blocks held Chromium for 6 to over 30 s. One liar was not tried.
- By the code, `connect` counts the time for which a page was frozen as a stalled download.
- Not tried: twins of over f validators, an enforced cap on memory, volumes that are really full, JDBC and Kotlin.
