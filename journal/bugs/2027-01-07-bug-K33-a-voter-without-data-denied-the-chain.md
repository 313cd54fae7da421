---
state: fixed
---

# K33: a server that knew that it had voted said that no round had ended

**How it showed.** An independent tester of the operator's tools let three servers of four lose their disks and run `troth cluster join` again. The fourth was whole, but started before its `data` was mounted.
The three took the network for new, and confirmed a write on a chain without the earlier rows, in 4 runs of 4. Nobody lied, and no `troth disk` command was run.

**Cause.** A server without a record takes itself for new once every peer has answered, and none has shown a certificate. The fourth had none to show, although its record said that it had voted.
It is a relative of [K13](2027-01-06-bug-K13-a-follower-denied-the-chain.md).

**The fix.** A server whose record shows a round that can have had a block does not answer while it has no certificate (`consensus/rejoin.rs`). It gets one from the first peer that has any.
This is safe because it only withholds an answer, as a server that is down does.

**Test.** `simulation: lost_disks::new_folders_start_no_second_chain_beside_a_server_that_knows_that_it_has_voted` fails without the fix.

**Cost.** Such a server answers one round trip later. To start again from nothing beside it, its operator must give `--despite-lost-votes`, as for any second history. No format changed.

**What it does not cover.** A server whose record is lost or erased, and that has no data, still answers as if no chain had run. If every server is like that or new, a second chain begins.

**A wrong guess.** The test's first form restarted the servers at once. It failed without the fix too, but only because the fourth server voted, apparently on a message that was still on its way. No second chain had begun.

**Review.** An independent reviewer reran both of the tester's cases on real servers, and no second chain began in 80 s. But one did begin, without the confirmed rows, when the fourth server had `every_start_is_a_restore` set, and when the mode of its folder had been changed.
Its record is then in doubt, although its folder `voted` still names its last vote.

**The second fix.** A record that is in doubt counts too, by the last vote that it names. A doubt means that there may be later votes, and never that this one was not cast.
`troth: restores::nor_do_they_start_beside_a_doubtful_record_of_a_vote` fails without it. The reviewer's two cases then waited on real servers, as did one with `troth disk restored`.
The simulation's doubtful records name no vote, so it does not cover this. The reviewer wrote this fix.

**Review of the second fix.** An independent tester ran it on four real servers, and the three cases above began no second chain in 55 s. A first start with one server absent went on, as did six documented recoveries with doubtful records:
moved folders, one lost `data`, two with `troth disk recover` (in two ways), and a second history from one backup or from the first state.

**Both fixes make one recovery wait for good, and that is open.** Kill all four servers in round 3, before the network's first block is final. Give two that voted in it their first `data` again, and run `troth disk recover --liars 0` on those.
A server without certificates passes on only a finalization from its peers, and there is none yet. So those two never answer, and the two whole ones never get the two answers that they need.
It waited in all 9 runs, for up to 70 s, and went on within 6 s in all 5 runs from before the fix that applies. Kills in rounds 4, 5 and 12 did no harm.
No write can have been confirmed by then, so `troth disk vouch --despite-lost-votes` on the two loses nothing, and it ended the wait within 4 s. A plain vouching did not. To pass on any certificate might mend it, but nobody has tried that.
We keep the fixes, since the old bug lost confirmed writes. `simulation: lost_disks::two_servers_without_data_recover_before_the_first_block` shows the wait, and is expected to fail. The same test with a later stop passes.

**The wait was fixed on 8 January.** Such a server now answers with the first certificate of any kind that a peer has shown it and that it has verified. Any certificate shows that a round has ended, so no new folder takes the network for new.
The server still says that it does not vote, so no peer in doubt counts it. An independent review found no fault in that, and the test above now passes. It was not run again on real servers.
