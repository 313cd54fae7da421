---
area: recovery
summary: The rule by which an old disk catches up before it votes; its model, its review, how it was built, and what it costs
---

# The restart rule

An old disk now catches up before it votes, by default. [Consensus](../docs/consensus.md#a-validator-that-has-lost-votes) has the rule as it is built, and why it is safe.
This entry has its model, its reviews, its tests and its cost. [The copy in memory](2027-01-09-the-copy-in-memory.md) has the real server's part.

## The problem

A disk that goes back to a snapshot carries a genuine vote record, so its validator votes again in views that it has forgotten. An independent test lost a confirmed write that way within 7 s, with no liar (K3).
It proposed a strict rule, which it had checked for one view and one epoch.

Let q = n - f. Of an epoch's committee, b ≤ f lie, and r have had a disk rolled back, restored or lost. The rule is safe while r + b < q.

## The rule as it was modelled

1. **A copy in memory.** A validator writes its vote record to the disk, then to its machine's memory, and only then sends the vote. At a start it is *trusted* if the record equals that copy or is one write ahead. Otherwise it is *suspect*.
2. **Finding M.** A suspect asks its peers with a new nonce. It needs 2f + 1 answers from trusted peers, or an answer from every peer. Only answers about its own epoch count. M is the highest certified view among them and on its own disk.
3. **Abstaining.** It casts no vote through view M + 2, and also obeys its own journal. Its first vote after that makes it trusted.
4. **Ending the views in between.** It may *promise* never to finalize such a view v, if it holds a certificate for v - 1 and its journal has no vote to finalize v. It *seconds* the nullification of v once 2f + 1 peers have voted for that, or once every validator has voted for it or promised. Both are synced before they are sent, and neither ends the suspicion.
5. **A boundary.** A suspect stays suspect in the next epoch, and finds M again there. A trusted validator stays trusted **only if the epoch's last block is of a later view than any that it abstained from.** The copy in memory therefore holds that view too.
6. **A newcomer** is suspect like any other, unless it has seen an announcement of its present run committed before its admission.

## What the model found

**The proposed rule forks at a boundary, with one rollback beside one liar among four.** It assumed that a suspect with an old committee finds at most f trusted laggards. But the old engine runs on until each validator holds the last header's certificate, and one validator can get that long before the others.

1. A gets the certificate alone, enters the new epoch, and votes there.
2. A's disk goes back to the old epoch. Its peers are all still there and trusted, so it finds M, abstains, votes, and is trusted again.
3. A crosses the boundary a second time, as a trusted validator with a record of the earlier epoch, and votes otherwise.

The bold condition of step 5 closes this. A block that was final when A started is of view M + 1 at most, so a later last block proves that the next epoch had not begun.

Two more conditions came from reading, since the model takes step 1 for granted.

- A start that finds the record one write ahead must write the copy before the journal's votes are sent again. Otherwise a rollback by that one write would match.
- A suspect must erase the old copy first. Otherwise its promises could be lost to a snapshot that matches that copy, or a second could bring its record to one write ahead.

## The model

[It](../crates/sim/tests/restart_rule/model.rs) visits every reachable state. Any machine reboots at any time, r disks go back any number of times, messages wait for any time, and liars send everything.
It looks for two notarized blocks in a view, for a view that is both finalized and nullified, and for a state from which the last view cannot end although everyone answers.

| n | b | r | Views | Boundary | Answers come | States | Result | In `./check` |
|--:|--:|--:|--:|---|---|--:|---|---|
| 4 | 1 | 1 | 4 | none | one at a time | 507,205 | holds | yes |
| 4 | 1 | 1 | 5 | none | one at a time | 821,438 | holds | no |
| 4 | 0 | 2 | 3 | none | at once | 879,906 | holds | yes |
| 4 | 0 | 2 | 4 | none | at once | 1,509,435 | holds | no |
| 4 | 0 | 2 | 3 | none | one at a time | | did not fit in 6 GB | no |
| 5 | 1 | 2 | 3 | none | at once | 3,276,409 | holds | no |
| 4 | 1 | 1 | 4, then 1 | the same four | at once | 751,490 | holds | yes |
| 4 | 1 | 1 | 4, then 3 | the same four | at once | 4,312,776 | holds | no |
| 4 | 1 | 1 | 6, then 1 | the same four | at once | 1,211,712 | holds | no |
| 4 | 1 | 1 | 4, then 1 | one is replaced | at once | 18,454,240 | holds | no |
| 4 | 1, 0 | 2, 3 | 1 | none | at once | | forks, since r + b = q | yes |

The counts are those of the search for a view that is both finalized and nullified. The tests also take eight parts out of the rule in turn, and each of those forks at r = b = 1:
suspicion itself, 2f + 1 in place of f + 1, M + 2 in place of M + 1, promises, their syncs, both halves of step 5, and step 6.

A first version looked for both conflicts at once, and let any disk go back to any view. It had a million states in one view, and did not finish three.

## What it leaves out

- It runs none of the validator's code, and has at most five validators. Twelve rest on the argument, and on [the storms](#storms).
- It has no copies of folders, takeovers, vouching, or snapshots that include memory. A restore that is noticed counts as a rollback, so it does not check that a second history needs an operator's word.
- It has no blocks to fetch and no headers to sign. Suspects must still sign headers, or an epoch's last one may get no certificate.
- Its liars never stay silent for good. One that does makes the chain wait after a power cut on all, which is the rule's known cost.

## What the model's review found

An independent review could not fork steps 1 to 5 as modelled, checked the counting for twelve, and found no rule that waits less. It also ran n = 7 with b = r = 2 in one view, which holds in 550,392 states.
But on the real engine and server the steps would have forked or halted in thirteen ways that the model hides.

| What would have gone wrong | What was built |
|---|---|
| A power cut on all leaves the notarization of view u in a journal, and its block on no disk. If all second u + 1, no later block has a parent. | A validator promises only a view that its own engine has entered, and goes on with a notarized view until that ends. Peers' promises and seconds are kept by view. |
| Only `data` is restored on all. Every record is genuine, so they would second their way past confirmed writes. | All peers' answers, and all peers' promises, count only with 2f + 1 whole disks. A promise is a number of its own in the record, so it neither cures nor causes a mismatch. |
| A validator that has lost only its `data` has a clearance, and shows no certificate. | It says that it is trusted only once it holds the certificate of its record's view. M also covers finalizations. |
| A true vouching lets a validator finalize a view that it has promised. | The signing guard refuses that vote. Only `--despite-lost-votes` erases a promise. |
| A rolled-back newcomer replays the chain, and sees "its own" announcement. | It is cleared only by a random takeover that it has drawn since, in a state from before its admission. |
| A power cut loses messages, and a suspect cannot sign its journalled vote again. | It promises even after a vote to nullify, and repeats its promises and seconds. |
| A run that votes without updating the copy leaves it matching an older snapshot. | No vote leaves if the copy can be neither written nor erased. Earlier releases doubt a new folder. |
| A plain restart at an epoch's end counts as an abstention in step 5. | A clearance names only the views of a suspicion, and is checked as each epoch's engine starts. |
| A restart of a newcomer's process makes it suspect again. | Being cleared writes the copy. |
| Peers of earlier releases send no flag. | The old flag now means "trusted", and a new tag is for a whole disk that is not. |
| A founding would need all n. | The word for a first start writes the copy. |
| A kill in the middle of a write turns a crash into a reboot. | The copy is replaced atomically. |
| Seconding waited a second in each view. | It is driven by events. |

## What building it showed

- **A promise cannot simply raise the gate,** as the review had proposed. If one of four dies after all have promised a view, the other three could then never end it, even if vouched for. So a promise bars only votes to finalize.
- **A validator's own second looked like a forgotten vote,** since peers show it in a certificate and no journal holds it. That too kept three vouched validators silent. A whole disk now ignores nullifications of views that it has promised.
- **Promises need the 2f + 1 whole disks too.** Validators whose `data` is restored without a reboot are not suspect, and never look for M.
- **An announcement gets no receipt,** so the proposed salt could not be found in any state. The takeover in the candidate's row serves instead, at the price of a false match once in 65,536 times.
- **A network's only validator** has no peer to hand its own certificate back to its engine.
- A storm found [an older halt](bugs/2027-01-09-bug-RS1-restarts-after-the-last-block-left-an-epoch-open.md) at the end of an epoch.

Three mechanisms were deleted: taking a folder without a record for a new one, the answers that kept such a folder from beginning a second chain, and raising the record's vote for a second.
The peers' notes of lone votes, and the stored gate, stay. They are the last defence against a wrong vouching and against a snapshot that includes the memory, and earlier releases ask for them.

## Tests

The simulator's machines have a memory, which `crash` keeps and `cut_power` loses. Every story in which servers crash and start again has a [twin](../crates/sim/tests/simulation/twins.rs) that loses it.
Where the rule makes the chain wait, the twin checks for 10 s that no suspect votes and that each names the absent. It then vouches for them, and the story goes on under its old limits. No seed, limit or timing of an original changed.

The staged liars go back together with their memory, so they still vote and claim to be trusted. So do the rollbacks that test the last defence.

Seven parts of the built rule were taken out in turn. Four of those changes passed the first tests of reboots: M + 1 for M + 2, seconds without promises, a promise after a vote to finalize, and a promise for a view that the engine has not entered.
Each now fails a test of its own in [reboots.rs](../crates/sim/tests/simulation/reboots.rs).

### Storms

A [storm of rollbacks](../crates/sim/src/storm/rollbacks.rs) has up to f liars, twins among them, and q - 1 - b disks that go back undeclared. Seven in ten of its crashes are reboots, and every third network keeps changing its validators.
Faults that are drawn singly seldom line up for a fork, so it also stages the whole attack at random moments.

| Code | Among 4 | Among 12 | Forks | Other failures |
|---|--:|--:|--:|--:|
| While the rule was being built | 1,760 | 90 | 0 | 6 |
| The finished rule, from seeds 6000 and 12000 | 1,800 | 99 | 0 | 7 |
| The rule taken out, from seed 6000 | 100 | 20 | 42 and 9 | not counted |

A storm passes if it ends in a wait for nobody but a liar. The seven failures were all among four, and all were of progress. None has been fixed.

- In 6173, two validators were vouched for just before a change of validators, which is [G4](bugs/2027-01-09-bug-G4-a-restore-just-before-a-change-of-validators.md). The rule calls for more vouchings, so that is now likelier.
- In 6604, 6730 and 6970, a validator lost its state before the first block, and the rebooted others waited for it. The storm's host never fetches a state of height 0. A real validator can, but that case was not run on real servers.
- In 6987 and 7147, beside a liar that stalls, a validator missed the limit of 5 s after its clock's correction. In an earlier storm that failed so, the validator had only crashed, and was not suspect.
- In 7007, beside the same liar, one validator got no blocks for over 30 s. Views were ending again when the limit of 60 s ran out. The cause is not known.

The six earlier ones were the older halt above, three waits for a liar that G4 caused, that earlier miss of 5 s, and a fault of the simulator.

## The review of the code

An independent review checked the thirteen amendments against the code, and each original test against its twin. It ran repeated power cuts, rollbacks, changes of validators and upgrades from all three releases on real servers, and found no fork within the bound.
It found two halts, and both were fixed. One was in how a rebooted candidate was cleared. In the other, a validator whose clock was slow after a power cut could not check a notarized block, so it never promised the next view.
It now also promises a view that 2f + 1 peers have entered, since they hold that block.

## What it cost

- **The chain waits for an absent or silent validator** whenever fewer than 2f + 1 are trusted, until that one returns or operators vouch. Among four with one dead, one reboot is enough. Among twelve with one, two or three dead, it takes five, four or three at once.
  One liar can thus hold up the restart after a power cut on all. [No rule with this bound waits less.](../docs/consensus.md#the-bound-and-its-cost)
- After a power cut on all, two or three views are nullified before the first block. Each costs every validator two syncs and two messages to each peer.
- A suspect with a whole disk sends each answer twice, once in the form that earlier releases read.
