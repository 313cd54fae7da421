---
area: testing
summary: One seeded test nests the events of a network in one another, under traffic and beside PostgreSQL, and was tried on five planted bugs, of which it found four.
---

# The test in which features meet

## The problem

Most bugs of the last release lay where two features met, such as a state sync and the end of an epoch. Each feature had its own tests, and a pair was tested only if someone had thought of it.

## Where to build it

| Option | It had | It lacked |
|---|---|---|
| `committee_storms.rs` | real processes, crashes and changes of committee | an oracle for SQL, the package and subscriptions |
| testkit's agreement tests | PostgreSQL, and many statements | processes and consensus |
| `promise-check` | faults under load | PostgreSQL, and it is too slow for `./check` |
| `schema-changes.test.ts` | PostgreSQL, all four front ends, idle clients, subscriptions and saved answers | more than one validator |

Driving processes is the smallest of these parts, so the last one grew. It still runs by itself, on the same modules.

## Design

- **Events nest.** Each calls `interlude` where it is half done, which may play another event. So a new event meets all the others without naming them.
- **Each run plays every event once.** With weights, a run of one minute would leave some out.
- **There are two oracles.** PostgreSQL can only judge statements that run one at a time, on servers that have caught up. So a second table takes concurrent writes all the time, and the heights of their receipts give its exact rows at any height.
  Strict reads were the other way to rule out old answers, but each takes over a second.
- **The upgrade needs no old program.** The golden archives had other tables, and views can only be declared at the founding. So Troth 0.2.1 recorded one more archive, with this test's schema.

## Planted bugs

Each was a change of one line, and none was committed.

| Bug | Where features meet | First version, seed 0 | Final version |
|---|---|---|---|
| A job copies no old versions | index job, history | found, but only because the servers' own assertion stopped them | not run again |
| An update of a backup takes an unfinished index for whole | backup, index job | missed | found by seed 0 in 23 s |
| A saved answer lacks the proofs of epochs | saved answers, change of committee or rules | missed | found by seed 0 in 89 s |
| A subscriber that meets a new label skips to the newest height | subscription, change of schema | missed | missed by seeds 0 to 4, and by seeds 0 and 1 once each run added a label |
| A transaction costs one more byte of quota, under every version of the rules | upgrade, execution | not run | found by seed 1 with the released program in 100 s; missed by seed 0 from the golden folders |

The misses showed that playing each event once is not enough, since two given events rarely overlap in one run. So what is cheap now happens often: any interlude may update the backup, and an answer is saved after each event.
Those changes were made with the planted bugs in view, so the last column says less than a blind trial would. The last bug was chosen afterwards.

The subscriber's bug loses only a write that lands within the same poll as the new label, which is 0.75 s. The test's steps run one at a time, and probably never came that close.
From the golden folders all four servers run the new code, so they agree on a changed price. The golden chains are there to catch that.

## New seeds

No run failed, so the test has found no real bug yet. These were debug builds, on 32 cores that other work kept at a load of 40 to 170.

| Commit | Time | Seeds | Of those, rolling upgrades | Events | Background writes | One seed: least, median, most |
|---|---|--:|--:|--:|--:|---|
| f7fd4c00 | 20 minutes, three at a time | 42 | 12 | 711 | 21,963 | 58, 86 and 132 s |
| de589a6a | 11 minutes, two at a time | 15, and seed 0 | 7 | 291 | 8,432 | 55, 82 and 117 s |

## What went wrong

- The repair event first looked for a row's text in the store, which is compressed. It then looked for the first words of 50 rows, and LZ4 had left none of those in about a third of the ranges.
  Both times its own check that the server had noticed damage failed. It now damages every eleventh block that shows any word.
- A newly founded network never started, since each server has its own operator's home, and so took its folder for a copy. The test now vouches for the folders, as an operator must.
