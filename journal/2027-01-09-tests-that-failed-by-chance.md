---
area: testing
summary: Their causes, a measure of a crowded machine, and the scenarios that had not run
---

# Tests that failed by chance, and scenarios that had not run

Nine kinds of chance failure were on record, and most had been put down to a busy machine without a measurement. All runs below are of feaa615e, on 21 cores with a load average of 170 to 430.

## Measuring a crowded machine

The checker now reads each server's times from the kernel's scheduler. Its column `crowded` divides the time for which the worst served machine's threads wanted a core by the time for which they had one.
It was 22 to 92 in the runs below that have it. No run on free cores was possible, so there is no figure for those.

## The failures

| Id | Cause | Shown? | What changed |
|---|---|---|---|
| G65 | The app left a sheet open | Yes | [Fixed](bugs/2027-01-09-bug-G65-a-sheet-stayed-open-after-back.md) |
| G66 | A storm forbade a traitor to stop | Yes | [Fixed](bugs/2027-01-09-bug-G66-a-storm-held-a-traitor-to-a-promise.md) |
| G67 | Perhaps a snapshot's folder that could not be removed | No. One more run passed that step | A unit test now provokes the error that 4a434453 fixed |
| G68 | Syncs of up to 15 s, which is P15 | They were measured at the time | Nothing |
| G69 | Probably a server that was a block behind | The test of [G83](bugs/2027-01-09-bug-G83-a-new-client-can-miss-a-new-column.md) shows that it can be. The output is lost | A test of real processes that fails now prints the logs of the servers that it started aloud |
| G70 | For the double tap, the test's own tap before it. For Back, unknown | No. Each passed six times | Nothing |
| G71 | They make and replay 1,000 blocks within fixed times | One failed again at a load of 350, in its last replay | They run by themselves |
| G72 | For `grown-timeouts`, a lack of cores | Yes, by the control below. Not for the other scenarios | The column `crowded` |
| G73 | Unknown | No. The staging worked in one more run | Nothing |

Five more had come near to failing:

- **The benchmark's tests** offer a load at a fixed rate. `./check` began them together with browsers, Node and a compiler, of which nextest's slots know nothing. In one failure the servers used 2.6 s of processor time while queries waited for 16 s.
  These and other tests that need real time, 100 in all, now have a step of their own, which should take about three minutes (*computed*). That takes the other steps' load off them, which was no part of any test. No limit has changed, and an independent review agreed.
- **`nor_does_it_in_place_of_a_long_replay`** took 293 s here, and 121 s in a whole check. It is in that step.
- **`a_quorum_of_backups_will_do`** spends 40 s of a patience of 55 s on the recovery's own two waits, as most of `forks` does. It passed here, and both modules are in that step.
- **`failing_calls::a_rebuild`** and `a_restore` each ran two series of faults in turn. Each series is now a test. One took 38 s at a load of 177, and one 174 s at 395.
- **`a_folders_own_note_excuses_no_rename`** passed 300 times. We guessed that a rename can be interrupted for over 1 ms between its two timestamps, but none of 80,000 was.

## The scenarios

The first eleven are those that the last check had skipped (G90). No run lost a write or gave a wrong answer.

| Scenario | Seed | Answers verified | Writes committed | Broken promises |
|---|--:|--:|--:|---|
| `approvals` | 134330 | 2,568 | | none |
| `sync-liars` | 150328 | 4,340 | 1,250 | none |
| `doled-blocks` | 974857 | 4,038 | 1,199 | none |
| `greedy-member` | 18672 | 6,733 | 1,868 | none |
| `entry-point` | 103867 | 2,526 | 727 | none |
| `trimmed-logs` | 446993 | 15,961 | 4,562 | none |
| `key-scopes` | 428421 | 7,878 | 2,162 | none |
| `backups` | 109629 | 23,977 | 5,706 | none |
| `upgrade-in-turn` | 590146 | 6,177 | 2,225 | none |
| `upgrade-from-copies` | 845747 | 5,996 | 2,561 | none |
| `grown-timeouts` | 646337 | 5,747 | 1,510 | **11 and 12** |
| The same, to measure the crowding | 646337 | 7,393 | 1,824 | **12** |
| `key-scopes` with its first workload | 551470 | 19,593 | 5,387 | **10 and 20,** which is [G85](bugs/2027-01-09-bug-G85-one-key-uses-up-the-receipts-of-others.md) |
| `key-scopes-unbounded`, which is that workload | 330408 | 8,911 | 2,384 | **10,** as expected |
| `byzantine-evolution` | 611189 | 52,503 | 12,763 | **64.** Writes paused for 11 s at a crowding of 58, as in G41 |
| `damaged-imports` | 624561 | 7,921 | 1,969 | **10 and 11,** since one client died |
| The same again, for the reason below | 624561 | 8,210 | 2,186 | none |
| `partitions` | 629781 | 21,100 | 4,574 | none |

**FT1** is the failure of `grown-timeouts`. The chain made 16 and 18 blocks in 10 s, where 30 are asked, and the crowding was 74 in the second run. A control left the clocks alone, and made 13, 18, 18, 21 and 27.
So the pace was not the fault's doing. In the first run one call of 8,018 also ended 8 s after its timeout, which was not traced.

The client of `damaged-imports` died in the very second in which we sent a signal to a process id that was four minutes old, and whose process had ended. So we most likely killed it ourselves. The checker now records a dead client's exit status.

`golden/check_upgrade.py` took four validators from 0.2.0 and from 0bbf725c to this build beside three writers, after SIGTERM and after SIGKILL, and from 0.1.0 after SIGKILL. Every confirmed write was kept.
It used to take any failing exit of the old program for a refusal. It now demands the doubt, or of 0.1.0 the words about versions.

## Two leads

- **G88,** mirrors that crawled in several runs at once. The checker pins each machine to three cores by its number, so the mirrors of all runs share theirs. That would explain why they crawled together, but it did not recur.
- **G97,** a snapshot in place of a short replay. The choice counts only rows, and leaves out the stop, the checks with peers and the new start (*read*). So it can lose time. In `partitions` no validator took a snapshot, and all machines were current within 26 s.
