---
state: fixed
---

# K4, P1, R6, R8: more than f old or empty disks halted the chain

**How it showed.** Four of 12 servers came back with old or empty disks. No write committed again, although eight disks held every confirmed one. One lost disk did the same while f servers were dead (K5).

**Cause.** A server that may have forgotten votes sits out the rounds in which it may have cast them, and the chain could not pass those rounds without it.

## The fix

- While the chain stands still, a server that sits a round out adds its vote to *give that round up*, once the engines of 2f + 1 others have (`consensus/seconding.rs`). That vote is called a second.
- Seconds travel on the channel of inquiries. Whoever has a quorum of votes and seconds sends the engines the finished certificate.
- Such a server also repeats its highest certificate, as an engine that votes does.
- `troth disk recover --liars K` lowers 2f + 1 to f + 1 + K, both here and for the peers that a server in doubt must hear. [docs/halts.md](../../docs/halts.md) says when.

An empty disk gets its state from the [saved certificates](2027-01-05-bug-S5-restarted-peers-served-no-repair.md) of its peers, even [while the chain stands still](2027-01-05-bug-K5-no-state-sync-while-the-chain-stood-still.md).

## Why it is safe

The engine's safety rests on two facts: a round has at most one notarized block, and no round is both final and given up. Let K be f unless an operator has said otherwise.

1. **A second is never a vote for a block,** so the first fact is untouched.
2. **A seconded round can never be final.** The seconder has verified votes to give it up from f + 1 + K peers, each received from its signer's engine. Seconds do not count towards that. So f + 1 honest servers have cast such a vote.
   None of them had voted to finalise the round, since an engine votes only where its journal is whole. None will: its journal forbids it, and if it loses that, it [sits the round out](2027-01-05-bug-K3-restored-servers-voted-twice.md).
   A quorum can spare only f. This holds whatever the seconder has forgotten, and however many others have.
3. **So a second needs no journal.** It may contradict a lost vote to finalise, but that vote can be in no certificate. A server never seconds against a vote that its journal still has.
4. **The bound M + 2 on lost votes still holds.** It needs each honest signer of a certificate for round v to hold one for v - 1, or to be silent through v. A server seconds v only if it holds a certificate for v - 1 or v,
   and [records the second](2027-01-06-bug-K10-a-second-was-forgotten-unnoticed.md) outside `data` before it leaves. So whatever it loses later, it does not say that it votes until v has ended.
   With f + 1 + K peers that vote, f + 1 are honest, and so one is in every quorum, as before.
5. **No confirmed write is lost.** Its block was final, so its round is never given up, and every later block descends from it. One of any f + 1 honest whole disks voted to finalise it or a descendant, and so holds it.
6. **With f whole disks or fewer,** no K makes the count, so no silent round ends. That is as it must be: a quorum may have confirmed a write that none of them saw.
7. **Repeating a certificate** tells the peers only what is true.
8. **The operator's bound cannot linger (R8).** It is a folder in `voted` whose name holds its own birth time and inode, so no copy keeps it. The server's next vote removes it, as does a move of its folder, and a K above f is refused.
   It is apart from the doubt, so losing it can only cause a wait. A whole disk that is rolled back to within a recovery brings it back, until `troth disk restored` removes it.
   Where every start is taken for a restore, nobody runs that command, so the bound holds for one start.

If more than K servers lie, 2 and 4 fail, and the chain can fork. That is why the step is the operator's. Among 4 servers it is needed for one dead server and one lost disk, since the dead one may be only cut off.

## Tests

`simulation/lost_disks` loses 4 and 5 of 12 disks in each way, checks each threshold from both sides, and has R6's story. `troth: halts` runs the commands.
`storms::with_lost_disks` takes all but f + 1 of the honest servers' disks at once, beside traitors, and demands progress wherever enough are whole.
In 400 such storms of 4 servers and 100 of 12, on new seeds, none forked. In 315 the chain went on with every confirmed write, and in the other 185 it waited, with too few honest whole disks for their traitors.
The scenarios `old-disks` and `empty-disks` hold with no operator's command.

Two older tests asserted this halt. `a_server_stays_silent_after_a_restart` now checks that the server's engine sends no vote in the rounds that it sits out.
`a_word_for_disks_that_were_only_moved` now leaves too few servers for any second, and checks that the server votes in the open round.

**Review.** An independent review broke step 4: seconds left no record, so a server could lose them unnoticed. That is K10, and is fixed. It also found two ways round step 8, which are closed:
a folder that was moved aside and put back kept its bound, and so did a rolled-back disk under `every_start_is_a_restore`.
The storms' traitors always said that they did not vote, so no server in doubt ever counted one. `storms::with_false_witnesses_among_12` has them pass for whole. A new test checks the thresholds among 7 and 13 servers.

The review read that no second counts towards another, since the engine reports only votes that come from their signers. A second has a fixed size, only each peer's last is kept,
and at most 4n signatures are checked in each half second, however many arrive. Timeouts that have grown cannot make a second unsafe, but the log then counts too few whole peers until those time out, as docs/halts.md now says.
Recoveries went through in the simulation under a flood of forged and malformed seconds, and after 70 s of slow links. Those two trials were not kept as tests.
The two changed tests demand as much of safety as before, and each fails when the silence that it guards is removed.

With K10's fix, 57 storms of 4 servers and 30 of 12 with false witnesses passed on new seeds. Another 168 of 4 and 30 of 12 began before the first save, and none forked or lost a write.
Eight of those halted because no peer offered a state (below). In one, a server that had lost its record before any round had ended voted twice in round 1, which step 6 of K3's argument then admitted.
`restores::a_server_that_loses_its_record_in_the_first_round_does_not_vote_in_it_again` is its test, and passes now that the first two rounds have no block.

## What it cost

- The channel of inquiries has a third kind of message, and `voted` a further kind of entry.
- A certificate may hold a server's vote to give up a round that the same server had voted to finalise. So such a pair is no proof of a lie.
- Each silent round takes the others' timeout and about a second more.

## Wrong guesses

- A prototype sent seconds as ordinary votes. An engine that held the lost vote to finalise then dropped the second, and banned its signer for 60 s (R6). Engines check no certificate against single votes.
- Its bound on liars was a setting, which stayed in force and travelled with every backup (R8).

## What is left

- Liars among the whole servers can withhold their votes, and so keep the chain waiting. Together with the lost disks they are more than f faults.
- An empty disk needs f + 1 peers that offer a state, and one that restarted from a state without a certificate used to offer none. The first storms of lost disks met that when they struck before any save,
  so they begin after one. That [has since been fixed](2027-01-05-bug-S5-restarted-peers-served-no-repair.md#states-that-had-no-certificate).
