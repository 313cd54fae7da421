---
area: recovery
summary: Once over half of the members' listed witnesses have seen no later block, f + 1 + t whole disks go on without the rest, and bear t rollbacks and liars whatever the witnesses do.
---

# Witnesses end a wait

## The problem

After a power cut on twelve validators, one machine that did not boot halted the chain until seven operators had vouched. [The restart rule](2027-01-09-the-restart-rule.md) cannot wait less with its bound of q - 1, so a shorter wait needs a lower bound.

## The design

[Consensus](../docs/consensus.md#witnesses) has the rule. These choices were made by argument, and the other options were not built.

| Choice | Other options, and why not |
|---|---|
| The proposal states a bound t, and a group is f + 1 + t whole disks. | With always a quorum, committees of 3f + 1 would bear only f, so 7, 13 and 40 could have no list. They now pay with one absent validator fewer. Only four or fewer are left out. |
| The list is a row of the state, and ends no epoch. | The bound holds whatever the witnesses say, so validators need not agree on the list. |
| A witness signs two dates and the validator's nonce. | A certificate adds nothing, since a false date gains a liar no more than silence or a false agreement would. |
| A witness counts only if it was watching when the validator's newest block was made. | One that was off for a week would fetch a header from the rolled-back disks, and then truthfully see nothing later. |
| A release comes 60 s after a start. | A shorter time would use the lower bound whenever machines merely boot at different speeds. |
| It serves for seconding too. | Otherwise a validator that dies between its answer and its promise would halt the chain again. |

## The model

Its witnesses release everybody at any time.

| n | t | b | r | Views | States | Result |
|--:|--:|--:|--:|---|--:|---|
| 5 | 2 | 1 | 1 | 3 | 1,021,722 | holds |
| 5 | 2 | 0 | 2 | 1 | 878,158 | holds |
| 5 | 2 | 1 | 1 | 4, then 1, for two notarized blocks only | 22,666,725 | holds, outside `./check` |
| 7 | 3 | 2 | 1 | 1 | 128,216 | holds |
| 7 | 3 | 2 | 1 | 3 | 6,647,976 | holds, outside `./check` |
| 5 | 2 | 1 | 2 | 1 | | forks, and holds without a list |

Among seven, a group that is one smaller forks, both for finding M and for seconding. With one of five absent, the model deadlocks without a list and not with one. Answers came at once in all these runs.

## What was measured

| Power cut on twelve under writes, and one to three never return | Runs | First write after their start | Confirmed writes lost |
|---|--:|---|--:|
| Simulated, from seed 92000 | 20 | 61.2 to 62.9 s | 0 |
| Real processes, whose three witnesses were killed too | 6 | 60.8 to 64.7 s | 0 |

The [storms](../crates/sim/src/storm/releases.rs) have liars, rollbacks up to t, changes of epoch in every third, and a staged outage. In about a third that goes one disk beyond t, beside at most one lying witness.
None failed of 84 among five, from seeds 91000 and 94000, and 8 among seven, from 93000. Of those, 23 went beyond the bound, and witnesses ended the wait in 29. Among twelve, only the two of `./check` were run to their end.
With all witnesses lying, the first storm beyond the bound forked. Four parts were then taken out of the validator in turn: the group's last member, the majority, the check of a witness's newest date, and that of its watching. Each time a storm failed, because a final view was seconded.

For 2,000 storms, run this. One among five took about 12 s of a core.

```sh
TROTH_SEED=100000 TROTH_SEEDS=667 cargo test -p troth-sim --test simulation storms::with_listed_witnesses
```

## Wrong guesses

- **A smaller group was expected to fork among five, and did not.** Unless n is 3f + 1, two quorums share n - 2f validators, which is more than the default bound. So twelve bear five by the engine's own quorums, and the size of the group is tested among seven.
- **A recent date was taken to show that a witness was watching.** Two of the first twelve storms seconded a final view, since a witness woke 8 s after the snapshot and fetched its header from a rolled-back disk. A header now counts as watched only if it comes from a server whose chain is running. A lying validator can still pass one off within 30 s of its date.
- **One storm's epoch never ended.** The halt had outlasted the two minutes of a member's transaction, which the storm then sent for ever. Its member now signs again.

## An independent review

The review derived the bound again, and compared the state machine with the old loop branch by branch. It found no fault in safety.
A header that a liar passes off as watched loses nothing within the bound, which rests on the group's size alone. A testimony that is old but has the right nonce can release only a validator that has not restarted since, and so has forgotten nothing since.

- **The 60 s began again after a state sync, and in each epoch.** In one storm three validators first fetched a state for 52 s, so their release would have come after 112 s. The time now counts from the start of the process. No bound rests on it, and a suspect still listens for a veto in each epoch.
- **Dropping a validator can leave the list without effect.** Six bear three, and five with that bound need all their disks. That is safe, since the members agreed to the bound, so only the guide changed.

Real processes then ran under three writers and a strict reader, whose record was checked for lost, invented and reordered writes and for stale reads. It had none.

| Power cut on all | First write |
|---|--:|
| Twelve, with three absent and one witness off | 61.2 s |
| Twelve, with three absent and five disks rolled back | 61.6 s |
| Five, with one absent and one three epochs behind | 61.2 s |
| Five that were upgraded from 0.2.1 under writes and then listed witnesses, with one absent | 61.0 s |
| Six beside a publisher, with one absent, during the notice of a change | 60.8 to 65.7 s |
| Five after a restart from a backup, whose witnesses got the new file, with one absent | 65.3 s |
| Five, with one absent after `DROP WITNESSES` | none until it returned |
| Five, with one absent and four rolled back, beside witnesses that saw the lost blocks, or woke afterwards | none until it returned |

None of 60 storms among five failed, from seed 100000. Validators of 0.2.1 went on beside one that sent them its veto's record. The model of five with a list across a change of epoch had not ended at 3 GB, so only the storms cover that.

The three corrections to tests were checked, and each is as strict. The storm's deadline for the epoch still holds for a transaction that is signed again, the story still demands every receipt of every running validator, and a smaller group cannot fork among five.
