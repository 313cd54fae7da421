---
area: runs
summary: What real clients saw under faults, over TLS, checked against each promise
---

# An independent check of the promises, after ordering first

Consensus, the overload queue, the client's retries and the store's format all changed, and TLS was added. An independent reviewer, who wrote
none of that code, recorded what real clients saw while servers failed, and checked the record against each promise.
No run broke a promise. Two separate experiments each found a fault. One is fixed, and the other is documented and still open.

## Method

Twelve servers ran on separate machines of 2 cores, 40 ms apart, with TLS and 1M rows with random ids. `troth bench --visits` offered 1,000 or 2,000 queries and 600 rows a second, with bursts above that.
About 70 `troth sql` clients ran on another machine, with the default timeout of 20 s. They made transfers, blind increments, inserts that depend on a count, and duplicate inserts.
They also read, strictly and not, with old homes and with new ones. The checker is a script that shares no code with Troth, and is not in this repository.

| Promise | What the checker requires |
|---|---|
| 1. A confirmed write is saved | Each outcome has the same receipt at the end, and an expired write has none. Each server alone then gives every recorded row |
| 2. One header at each height | Every header that a client or a status showed is the one in the final chain |
| 3. Answers are whole, true and current | Each answer equals a model's replay of the commits. It is never below its client's floor, and shows what any client saw 12 s earlier, or at all if it is strict |
| 4. Conflicts abort | Every abort has a conflict, every rejection breaks a rule, and no commit does either |
| 5. Requests finish | Nothing fails, except while more than 3 servers are faulty and for 15 s after, or in an overload and for 10 s after |
| A server catches up before it answers | Its first answer, to a client with no floor and no limit on age, is at or above every height that was seen before it started |

The checker caught all ten doctored records: a lost write, a second header, a dropped row, eight signers, an old answer, a stale strict answer, a needless abort,
a lost update, a timeout, and an answer before catching up.

- **Schedule A** (690 s) kills, pauses and cuts off three servers, also in one direction, and gives three old disks and then three empty ones. Three lie, in all eleven ways.
  Power fails on one, on three and three times on all twelve, which drops unsynced writes. There is a split of six against six, an outage of five with two old disks and an empty one, and an overload of writes and of queries.
- **Schedule B** (490 s) pauses three for 85 s while three others lie, and kills each server in turn. Power fails on all while three are cut off, and three others come back with old or empty disks.
  It also fails during a state sync, and on slow disks. Clients reach only one server for a while, and a tenth of all packets are lost.

## Results

| Build | Schedule | Writes | Answers | Broken promises |
|---|---|--:|--:|--:|
| With the new queue and retries | A | 21,678 | 71,000 | 0 |
| Before combs | B | 19,020 | 53,000 | 0 |
| With combs | A | 25,994 | 76,000 | 0 |
| 1a423fc | A | 25,751 | 76,000 | 0 |
| With the changes up to 16d8ec0 | B | 18,979 | 53,000 | 0 |

The builds were made from a working branch, and the later ones also held experimental switches that were off. These figures are from the last two runs:

| Event | Time |
|---|---|
| The slowest write with three faulty servers | 5.0 s; 9.1 s with three paused and three more lying; 10.0 s with one server in reach |
| From a restart to a first answer | 1 to 4 s; 12 to 15 s with an old or empty disk; up to 35 s if the chain had also stopped |
| From restarting all twelve to a commit | about 5 s; 18 s if three were behind and three others had old or empty disks |

No server logged a panic, a conflicting vote or another header.

## What the experiments found

**A stranger could get an honest leader suspended.** A server that was catching up screened transactions against its newest certified state, which was far behind what it had executed.
It therefore accepted replays of committed transactions, and ordered them again. Eight replays suspended it for 156 s. It now screens against its newest executed state, and the same experiment is harmless.

**More than f old or empty disks halt the chain for good.** With two of four servers restored from copies, both sit out rounds that the chain cannot pass without them.
After a restart of all four, none answers. That is beyond what the promises assume, and nothing false is said, but an error message advised exactly that restore.
The message and the documents now warn of it. There is still no way to start such a chain again.

## Changed fault tests

The reviewer read each changed fault test beside its old version. Most were as strict or stricter, or tested a mechanism that is gone. Three had been weakened:

- The test of validators' state sync lane no longer went through the endpoint. It does again.
- No test had one honest server among others that close a query's connections. One does now.
- A window in the crowd model had been widened from 2 s to 10 s after the test failed. It is 2 s again, but the test now allows today's misses, which the README lists:
  360 ms against a target of 250, and 2.1 s against 600 ms. Its check of 600 ms over the first 10 s was dropped too, and has since been restored.

A reading of the batch verification of signatures found it sound. Every coefficient depends on a hash of the whole batch, and batches and single checks follow the same rules.

## Limits

- Clients cannot see votes. That a server catches up before it votes rests on the logs and on the simulation, and so do validators that vote falsely.
- The checker takes the client's word for who signed a header.
- The recorded clients had another address than the load. They lost no request to either overload, but most of the load's own requests failed.
  Its machine ran out of sockets in overloads and outages, and its waits were normal only about 15 s after the overload of queries. So these runs say nothing about capacity or the target of 10 s.
- Mirrors, wrong clocks, damaged files and hostile keys were not part of these runs.
