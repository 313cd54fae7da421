# The restart rule, and its model

**Nothing here is built yet.** Validators still follow [the rejoin check](../docs/consensus.md#a-validator-that-has-lost-votes).

## The problem

A disk that goes back to a snapshot carries a genuine vote record, so its validator votes again in views that it has forgotten. An independent test lost a confirmed write that way within 7 s, with no liar (K3).
It proposed a strict rule, which it had checked for one view and one epoch. This entry states that rule, with the amendments that a model of several views and a change of epoch called for.

Let q = n - f. Of an epoch's committee, b ≤ f lie, and r have had a disk rolled back, restored or lost. The rule is meant to be safe while r + b < q.

## The rule

These are the steps that the model checks. **Build them only together with [the review's amendments](#what-a-review-found).**

1. **A copy in memory.** A validator writes its vote record to the disk, then to its machine's memory, and only then sends the vote. At a start it is *trusted* if the record equals that copy or is one write ahead. Otherwise it is *suspect*.
2. **Finding M.** A suspect asks its peers with a new nonce. It needs 2f + 1 answers from trusted peers, or an answer from every peer. Only answers about its own epoch count. M is the highest certified view among them and on its own disk.
3. **Abstaining.** It casts no vote through view M + 2, and also obeys its own journal. Its first vote after that makes it trusted.
4. **Ending the views in between.** It may *promise* never to finalize such a view v, if it holds a certificate for v - 1 and its journal has no vote to finalize v. It *seconds* the nullification of v once 2f + 1 peers have voted for that, or once every validator has voted for it or promised. Both are synced before they are sent, and neither ends the suspicion.
5. **A boundary.** A suspect stays suspect in the next epoch, and finds M again there. A trusted validator stays trusted **only if the epoch's last block is of a later view than any that it abstained from.** The copy in memory therefore holds that view too.
6. **A newcomer** is suspect like any other, unless it has seen an announcement of its present run committed before its admission.

## Why it is safe

The invariant is that a trusted honest validator has sent nothing in a later view than its disk shows. So it answers with at least v - 2 if it ever signed a certificate for v - 1.

A lost vote in view v needed a certificate for v - 1, which q validators signed. Of 2f + 1 trusted peers, f + 1 are honest, so one of those signed it. If every peer answers, one signer is neither a liar nor rolled back, since r + b < q. Either way M ≥ v - 2.
A view that f + 1 honest trusted validators have nullified cannot be final. Nor can one that everyone has nullified or promised, since q votes to finalize include one from an honest, intact journal.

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

- It runs none of the validator's code, and has at most five validators. Twelve rest on the argument above, until storms test the real rule.
- It has no copies of folders, takeovers, vouching, or snapshots that include memory. A restore that is noticed counts as a rollback, so it does not check that a second history needs an operator's word.
- It has no blocks to fetch and no headers to sign. Suspects must still sign headers, or an epoch's last one may get no certificate.
- Its liars never stay silent for good. One that does makes the chain wait after a power cut on all, which is the rule's known cost.

## What a review found

An independent review could not fork steps 1 to 5 as modelled, checked the counting for twelve, and found no rule that waits less. It also ran n = 7 with b = r = 2 in one view, which holds in 550,392 states.
But on today's engine and server the steps would fork or halt in ways that the model hides. *Modelled* below means in the review's own changed copy of the model, which is not kept. Nothing ran on real servers.

| What would go wrong | Seen | Amendment |
|---|---|---|
| **A power cut on all halts the chain for good.** A journal can hold the notarization of view u while no disk holds its block. All promise and second u + 1, every engine moves to u + 2, and u is never certified or nullified, so no later block has a parent. | read | Promise v only once the validator's own engine has entered v. Go on promising and seconding a notarized u until it ends. Keep peers' promises and seconds by view, where `Seconds` keeps only the last. Test this in the simulator. |
| Only `data` is restored on all, and they reboot. Every record is genuine, so they second their way past confirmed writes with no flag. Today they wait. | read | Answers from every peer count only if 2f + 1 records are genuine **and match their journals.** A mismatch lasts until the first real vote. Promises and seconds neither cure nor cause one, as `record_second` does today. |
| A validator that has lost only its `data` is trusted, and shows no certificate. It forks five validators at b = 1, r = 2. | modelled | A peer counts in step 2 only if it is trusted and says that it votes, as today. M also covers finalizations. |
| A true vouching lets a validator finalize a view that it has promised not to. It forks four at r = b = 1. | modelled | A promise raises the stored gate or the record. Only `--despite-lost-votes` lifts it. |
| Announcements have no salt, so a rolled-back newcomer that replays the chain sees "its own" committed. | modelled | A suspect candidate always announces, with a random salt, and is cleared only by that id in a final block before its admission. After a state sync past that block it announces again. Rules 2 cannot enforce this at `ENACT`, so `troth status` shows it. |
| A power cut loses messages, and a suspect cannot sign its journalled vote again. That deadlocks with no rollback and no liar. | modelled | Every abstainer promises even after a vote to nullify, and repeats its promises and seconds until the view ends. |
| A run that votes without updating this copy in memory leaves it matching an older snapshot. Such a run is an earlier release, has another `/dev/shm`, or fails to write. | read | Send no vote if the copy can be neither written nor erased. Earlier releases must refuse or doubt a new folder. Another `/dev/shm` stays a limit. "One write ahead" needs a counter in the record. |
| A plain restart during an epoch's void views counts as an abstention in step 5, and beside f dead the chain waits. | read | Only abstentions as a suspect count. Store the epoch with the view, and make the same test when following as a mirror. |
| A restart of a newcomer's process makes it suspect again. | read | Being cleared writes the copy in memory. |
| Peers of earlier releases send no flag, so in a rolling upgrade beside one dead validator nobody is cleared. | read | Use a new tag for the answer. Tell old askers "voting" only if trusted, and count an old peer that votes as trusted. A rolled-back old validator then counts among the b. |
| A founding has no copy in memory, so its first start would need all n. | read | The word for a first start (K33) must write the copy. |
| A kill in the middle of a write, or logind's `RemoveIPC`, turns a crash into a reboot. | read | Write the copy atomically and by path, name it by network and key, and check its owner. |
| Seconding waits two ticks of 500 ms in each view, so three views miss today's limits of time. | read | Drive it by events. |

These parts of today's design must stay.

- A matching copy does not show a whole journal, since the record of a vote to finalize covers the next vote to notarize. So the cases of the rejoin check for a genuine record stay.
- A suspect neither stamps nor counts the time. Strict reads rely on that.
- Peers save takeovers on disks that may go back, so a second copy of a folder counts among the b once r + b > f. Storms must keep to that bound.
- "A vote in v needs a certificate for v - 1" holds only with terms of one view and `Handoff::Wait`. The engine can also finalize a view below its last vote, which the model cannot, so a second is still judged by the last vote.
