---
area: runs
summary: No answer was wrong and no write was lost; one scenario fails by a mistake of its own, most were not run, and the list lacks the newer promises
---

# The check of the promises after the new features

An independent review, which wrote none of the product's code, ran [the checker](../promise-check/README.md) on a release build of main from before the last commits on alterations. The checker was that of 97ad5e1c, and the networks ran under rules 4.
The binary's SHA-256 begins with 9858415b. Until then only `quick` had run since witnesses, publishers, hints, caches, packed images, materialized views, erasure, memos and the last known state came in.

**All 510,753 verified answers were right, and all 114,396 confirmed writes were kept.** One run failed, because its scenario is wrong.

**The check is incomplete.** It had half an hour, and must be repeated on the final build. It ran only the scenarios below, once each. So it left out `twins`, `clocks`, `absence`, and all that concern upgrades, governance, overload, imports, the proxy and subscriptions.

## The runs

Two runs at a time shared 32 cores with a run of `./check`, at load averages of up to 910. Each seed was new. `Crowded` is the checker's own measure, and 1 means an idle machine.

| Scenario | Seed | Verified answers | Confirmed writes | Faults | Crowded | Verdict |
|---|--:|--:|--:|--:|--:|---|
| `quick` | 270479 | 41,096 | 9,927 | 8 | 7.4 | Held |
| `disks` | 323689 | 75,398 | 18,135 | 9 | 7.6 | Held |
| `backups` | 440795 | 16,811 | 3,745 | 2 | 4.9 | Held |
| `power` | 205540 | 36,394 | 9,760 | 9 | 4.2 | Held |
| `partitions` | 708434 | 53,566 | 10,516 | 9 | 5.3 | Held |
| `rot` | 475193 | 63,320 | 13,417 | 16 | 5.4 | Held |
| `crashes` | 592054 | 48,911 | 11,058 | 11 | 4.8 | Held |
| `storm` | 698588 | 43,224 | 9,224 | 4 | 4.6 | Held |
| `closed-books` | 455191 | 10,252 | 1,081 | 4 | 3.9 | Held |
| `power-reboots` | 219509 | 34,432 | 9,058 | 9 | 3.2 | Held |
| `old-disks` | 740872 | 16,757 | 3,922 | 1 | 2.2 | Held |
| `empty-disks` | 282194 | 11,142 | 2,270 | 1 | 4.7 | Held |
| `restored-voter` | 10716 | 16,373 | 3,648 | 1 | 5.2 | Held |
| `sync-liars` | 994042 | 3,470 | 804 | 2 | 3.7 | Held |
| `views-and-halts` | 964598 | 39,607 | 7,831 | 6 | 2.8 | Held |
| `two-histories` | 180200 | | | 1 | 2.6 | **Broke promise 12** |
| `two-histories`, corrected in a copy | the same | | | 2 | 3.0 | Held |

The checker caught all nine doctored records of `backups` and `closed-books`.
While at most f servers were harmed, no request failed of a client that reached all servers. The slowest recovery from a fault took 33 s, in `power-reboots`, after a power cut on all that also replaced three disks. The restart from a backup took 42 s.

## `two-histories` is wrong

The run reported that both mirrors were not current 90 s after all disks had gone back. Their logs end before the fault, because nothing had started them.
Since d16bc74f the scenario starts only the validators, but it still waits for every machine. So it fails on any build, and stops before it judges promise 40.

A corrected copy waited only for the validators, and judged the three clients as before. It then gave the mirrors the restart's proof, as `backups` does, started them, and held them to the same 90 s.
All three clients stopped and reported the restart, and the mirrors were current in 0.6 s. That correction is not committed, and has had no review.

## A trial of views, memos and the last known state

The usual workload has no materialized view, and never asks for the last known state. So `views-and-halts` added these to the unchanged checker, in a script that is not in the repository:

- The network had [Openhand's six views](../examples/openhand/views.sql). 460 answers were to queries for which `EXPLAIN` named a view, such as the greatest payees and a distinct count.
- 17,014 answers were to 16 popular queries with a `LIMIT`, many of them over rows that the writers change. How many came from a memo was not measured.
- Eight clients gave `--last-known`. They reached all servers, some liars, only liars, one validator or one mirror, and were killed now and then.
- Four and then six validators were dead for 22 s. All machines rebooted while three stayed away. Other faults replaced disks, damaged states and killed three servers.

Every answer equalled SQLite's. The 388 last known answers all came during the three halts or just after them. None lacked a write that had been confirmed before it was asked for, and none took a client back to an earlier height.
Only the client that reached nothing but liars ever failed to get an answer. The slowest of the others waited 22 s.

## Promises that the list lacks

[The list](../promise-check/PROMISES.md) has no number for these. No scenario checks them, except as the last column says. The crates' own tests were not examined.

| Subject | Promise | Seen from outside |
|---|---|---|
| [Witnesses](../docs/deploying.md#witnesses) | A witness or a mirror vetoes a rollback of all disks, and a veto needs a proven block. | Only that no veto came after power cuts |
| | Listed witnesses end the wait for absent validators after 60 s, within the stated bound on rollbacks. | |
| [Publishers](../docs/deploying.md#publishers) | A new or sleeping client accepts nothing without an attestation, a dated file or a cross-check. Without a publisher it is only slower. | Only the cross-check, with no retired key |
| [Notice](../docs/governance.md#notice) | Nothing shortens the wait before a change of validators. | |
| [Hints](../docs/overload.md#hints) | A hint cannot change what a client accepts, and a late query then reaches f + 1 servers in 0.6 s. | |
| [Caches](../docs/caches.md) | A stale, lying or dead cache only delays, and adds at most 2 s of age. Private queries never reach it. Promise 42 has only the first part. | `--cached` against mirrors, with no real cache |
| [The last known state](../docs/guarantees.md#the-last-known-state) | It is right as of its date, never goes back, and is the last if an honest server has it. No transaction or strict client reads it. | The trial, for the first sentence |
| [Materialized views](../docs/queries.md#materialized-views) | A view never changes an answer or aborts a write, also while it is built. | The trial, for views of the genesis |
| [Erasure](../docs/erasure.md) | Only those entitled erase. The value reads as empty at every height, also after a state sync or a restore, and saved answers stay valid. The bytes leave within two days. It is an exception to promises 5, 39 and 83. | |
| [Packed images](../docs/storage.md#packed-images) | Packing changes no hash or answer, and survives a power cut. | Only the genesis, since no run lasts the hour after which a server packs |
| [Backups](../docs/backups.md) | An update checks unchanged rows against checksums, and a damaged backup cannot be updated. A stale backup says so. A clone has every version. `disk read` says what is unproven. | Only updates of a sound backup |
| [Restarts](../docs/backups.md#after-a-restart) | No vote or transaction of the old history counts in the new, and an old subscriber's cursor is refused. | Only that clients stop, under 40 |
| [Alterations](../docs/governance.md#changes-to-the-schema) | A drop destroys nothing, and renames, wider types and defaults keep every answer right. A write that was planned earlier aborts. Promise 67 covers only additions. | |
| [Jobs](../docs/jobs.md) | A job with several steps under way outlasts any crash, state sync or restore. | |
| [Dumps and replicas](../docs/cli.md#dumping-the-ledger) | Both equal the ledger at one proven height, and a dump that is cut short loads nothing. | |
| [Writes](../docs/sql.md#writes) | Cascades obey owners and scopes. Computed writes, savepoints and deferred keys keep promises 8 and 27. A stopped `BATCH` can go on. | |
| [Quotas](../docs/quotas.md) | Quotas cannot exceed the capacity, and a member can always revoke a stolen key. | |
| [The console](../docs/console.md) | It verifies each answer, and a key never reaches a server or is kept unencrypted. | |
| The requirements | Clients are throttled and capped in memory, and the load is the peak on 500 million rows. | The clients here had no caps, and the load was 400 queries and 1,000 rows a second on about 300,000 rows at most |

The list's verdicts are out of date too. They cite D6, DB6, DB9, DF8, FB6, FD7, FD9, G6, G10, G11, G12, G32, O9, U13 and V5, which neither the known issues nor the limits have any longer.
They lack the open bugs AP1, FC7, G94, LK1, TC2, TG1, TG2, VL1, WC3 and WC4.
