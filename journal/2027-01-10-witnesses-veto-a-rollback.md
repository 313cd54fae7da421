---
area: recovery
summary: Anyone's certificate for a block that all started validators lack stops them from voting, and mirrors and `troth witness` show one by themselves.
---

# Witnesses veto a rollback

## The problem

All four disks of a network went back to a snapshot while a mirror held the later certificates. Within 3.9 s a strict read proved 1 of 21 confirmed rows, and it was the mirror that exited.
[The restart rule](2027-01-09-the-restart-rule.md) had shown that no rule can tell this from a power cut. That holds only among the validators, and nobody had asked anyone else.

## The design

A witness sends its newest certified header to `/v1/witness`. A validator that has just started does not vote while it holds such a header beyond all that it and its peers know to be final. [veto.rs](../crates/node/src/veto.rs) decides that without I/O, and `veto_keeper.rs` has the disk and the log.
Except for the listening time, the choices below were made by argument, and the other options were not built.

| Choice | Other options, and why not |
|---|---|
| Witnesses push. | Validators could ask mirrors, but a charity's computer has no open port, and a disk that went back may never have heard of the mirror. |
| The evidence is of the validator's own epoch. A witness in a later one shows the header that ended it. | A chain of proofs would let a stranger ask for many checks in one request, and `/v1/peers` already refuses strangers' proofs, since those of an abandoned history would lead a validator astray. |
| A header is lacking if its view is above every finalization that the validator has heard of. | By executed height, a stranger with fresh certificates could keep a slow validator from ever voting. |
| 2f + 1 trusted peers end both the listening and the veto. | "The chain has moved" looked simpler. But a liar can dole out the lost history's certificates, and so make a halted chain seem to move. |
| A header must be dated after the validator's newest block, and after the last declared restart. | Under rules 3 an abandoned history's certificates stay genuine for good. By height alone they would veto each power cut until the new history was the longer. |
| An intact validator takes the date of a restart from f + 1 peers. | It gets no word from its operator, and the quorum may need it. With f or fewer words, the other validators that take part include a signer of the block, so a veto is then right. |
| A header from the future counts, unless a restart has been declared. | Ignoring all of them would spare operators a second command after a restart that escaped wrong dates. But a machine's clock can go back with its disk, and that mistake loses writes. |
| A plain vouching does not end a veto. | It says that the disk did not go back, which the certificate has just disproved. |
| Suspects listen for 5 s from their own start, and a witness calls twice a second in a halt. | Counting from the last peer's answer would add 5 s to each recovery, and not only to those in which all start together. |

A validator that is not suspect heeds a veto but does not listen, so restarts of processes cost nothing. That leaves a race in K33 and G1, whose validators are trusted: a quorum that starts within about a second can outrun the witness.
Listening whenever the newest block is minutes old would close that, at 5 s after each long outage. It was not built.

## What it needed elsewhere

- **A validator's answers now show the newest finalization in its log.** A power cut can take that from the journal. The engines used to repeat it to each other, but a vetoed validator runs no engine.
- **M is taken again when a veto ends.** A peer's first answer may be from its old disk, and a later one from its newest.
- **A mirror saves its state once no block has come for 3 s.** It had saved only as blocks arrived, so its last writes stayed in memory throughout a halt.

## What was measured

The same rollback of four disks beside a mirror now ends in a veto on the validators, no answer to a strict read, and a mirror that runs on. A test of real processes then rebuilds from the mirror's data, and loses no row.

The new storms add rollbacks of a quorum's disks, or of all, to the storms of rollbacks. One witness is often absent, or reaches only f + 1 validators, and another forges and replays headers throughout.

| Storms | Seeds | Forks | Rollbacks beyond the bound |
|---|---|--:|--:|
| Among four | 96, from 41000 | 0 | 159 |
| Among four, with the veto taken out | 24, from 41000 | 19 | |
| Among twelve | 4, from 41000 | 0 | 6 |
| Among twelve, with the veto taken out | 3, from 41000 | 2 | |

Ten of the 96 ended in the restart rule's safe wait for a liar. Such a rollback is staged only while the honest witness is present and has seen a lost block, since nothing can stop one otherwise.

## Wrong guesses

- **The first storms did not fork with the veto taken out.** Their lying witness replayed genuine old headers at random, some of which were of the lost blocks, so it vetoed the rollback by accident. It now keeps those back, from the moment of the snapshot.
- **Tests of "any moment of a recovery" would have gone on passing while they tested nothing,** since all their moments now fell into the listening time. They now also cover the moments after it.

## Cost

After a power cut on all, the first vote comes after 5 s, where it came within 2 s. The twin of `a_restart_of_all_does_not_wait` counts its 2 s from the end of the listening.
A witness makes about one call a second among twelve validators while the chain runs, and syncs one small file. A mirror makes none until the chain halts.

## An independent review

- **A liar could keep a restarted validator from voting.** It withheld its answers, so that fewer than 2f + 1 trusted peers were heard, and showed each certificate before the honest peers' next answers. Each of those brief vetoes took M again, so the chain never passed M + 2, and went on needing the liar.
  Now only a veto that has lasted a second takes M again. `fresh_certificates_do_not_keep_a_restarted_validator` tests that. By argument, f liars can still hold a validator back while they bring a new certified block for each of its questions, ten a second. The chain is then running, and the veto ends when it slows.
- **A liar's forged evidence cost a running validator a check for each message.** Evidence from peers is now read only during a start.
- **The fix of [G32](bugs/2027-01-09-bug-G32-reads-stop-after-all-machines-were-frozen.md) trusted the counts of frozen peers of 0.2.1.** Its entry has that.
- **What held by reading.** A certificate cannot be padded beyond the size of a peer's message. A liar's date of a restart needs an honest one that is as late. The engine's floor is the newest finalization that it has heard of, so a liar that ends a veto with a lost finalization causes no fork below it. Beside peers of 0.2.1, either those are a quorum that heeds no veto, or a signer of the block runs this release and recalls it from its log.
- **What was run,** before histories had names: 48 storms among four from seed 77000 had 72 rollbacks beyond the bound, as many vetoes, and no fork. `golden/check_upgrade.py` from 0.2.1 kept every write in all four ways.
