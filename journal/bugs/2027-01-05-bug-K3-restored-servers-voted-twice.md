---
state: partly fixed
---

# K3, P5, J3: restored servers voted twice, and with liars forked the chain

**How it showed.** One restored server and one liar of 4, or three of each among 12, proved a confirmed write absent. With no liar, a restored
leader signed two blocks for one view. Damage that the engine drops from its journal as a torn write had the same effect (J3).

**Cause.** A server could not tell an old disk from its own. If the chain stood still and no peer showed it a lost vote, it voted, since that is also how a
power loss on all servers looks.

## The fix

Each vote is journalled, then recorded outside `data`, and only then sent (`consensus/vote_record.rs`). The record is the name of a folder, which also holds
that folder's birth time and an inode number (`host/voted.rs`). [docs/restoring.md](../../docs/restoring.md) has the commands and the setting.

| At a start | The server is silent through |
|---|---|
| The record is genuine, and the journal has that vote or a later one | the view before its last vote |
| The record is genuine, and the journal lacks that vote | that vote's view |
| The record is a copy, was moved, or is declared restored | M + 2, where M is the highest view shown once 2f + 1 peers that vote have answered |
| There is no record | the same, unless every peer answers and no round has ended anywhere |

The [older rules](../rejoining.md) still apply besides, as a last defence against a rollback that leaves no trace.

## Why it is safe

1. **No vote is later than a genuine record.** The engine's voter is blocked until the record is synced, and that task also sends every certificate. A copy has another
   birth time or inode. Copying over existing files cannot change a name: it adds the old one, and any second entry causes doubt. An old folder that is put back is
   genuine, but the rename shows in its change time, and the doubt is saved before anything hides that. The folder that ran in its place has also left a note in the user's home.
2. **A crash never looks like a restore.** The journal is synced before the record, and a rename is atomic. Nothing depends on a device number or on the wall clock's being right.
3. **With a genuine record in view v,** the server never votes below v again. It votes in v only if its journal holds its last vote there.
   Damage cuts off the end of a view's file, so the journal then holds the earlier vote in v too.
4. **Without one, M + 2 bounds the lost votes.** A vote in view v needed a certificate for v - 1, which all but f servers signed. Of 2f + 1 peers that say they vote,
   f + 1 are honest, so one of those signed it. If that peer has run since, it holds a certificate for v - 2 at least. If it has restarted, it says that it votes only
   once it holds a certificate for the last view of its own silence, which by 3 or by this same argument is v - 2 at least. So M >= v - 2, however many servers were restored.
   Answers carry a number drawn at this start, so they come after every lost vote.
5. **The doubt lasts.** Only the first vote after the silence removes it, and from then on 3 applies. This silence is not saved in the gate, so that a true word from an operator can lift it.
6. **A server that takes itself for new** has heard every peer. A final block or a vote after view 2 would have left a certificate with an honest signer,
   unless all of those have lost their disks too. So it can have lost only votes in views 1 and 2. No honest server proposes or votes for a block in those,
   so the only possible vote is to give them up, and casting that again contradicts nothing.
7. **A folder that was left behind** has a genuine record, so step 1 is true only of its own votes. See the next section.

**What is left** is a whole disk that is rolled back unannounced, and the like cases in docs/restoring.md. No rule can notice that and also restart unattended after a power loss on all.
Twelve servers bear two of those beside three liars. The third forks the chain, and `simulation/restores` keeps that as an expected failure.

## A folder that was left behind

**How it showed.** A server moves to another machine with a copy of its folder, and the old folder is later started again. Beside one liar of 4, or three such folders beside three liars of 12, that forked the chain.
Nothing on the old disk has changed, so the evidence must be elsewhere.

- **On the same machine,** every mark now names its *family*, a number that copies inherit. A folder that takes over leaves a note for its family, whatever its path.
- **On another,** the peers hold it (`consensus/takeovers.rs`). A server without a record to trust announces a *takeover*: the view M + 2 of step 4, with a message authentication code that only its own key makes.
  Each peer saves the highest, and shows it in its answers. The server votes only once max(2f + 1, n - 1 - f) peers show it.
  A server that is shown a takeover at or after its last recorded vote, and has not saved that one itself, puts its record in doubt on the disk.

**Why it is safe.** Every vote of the old folder is in a view up to the takeover's, by step 4. Every start hears min(2f + 1, n - 1 - f) peers. The two counts add up to n + f, so among n - 1 peers they share f + 1, and one is honest.
The old folder therefore hears of the takeover before it may vote, and step 4 then covers the copy's votes. The copy's own later starts ignore it: its record is after that view, and it saved the takeover before it sent it.
A liar cannot forge one, and an old one is before the record. A folder keeps the takeovers that it knows of in `voted`, and not in `data`. It saves one that it was shown only after the doubt, so a crash cannot lose the doubt, and an operator's word still lifts it.

A peer that has lost its data since counts among the f here. [The last section](#two-folders-of-one-server) extends this to vouched copies and to running servers, and drops the comparison with the last vote.

## Tests

`simulation/restores` stages the fork among 4 and 12 servers, with copied data, a copied or declared folder, an empty disk and a lost log, and has J3's case.
`troth: restores` does it with real copies, and runs the commands. `host/voted/tests.rs` tries eleven ways to put an old folder back.
`storms::with_noticed_restores` excuses no second vote.
`a_folder_that_was_left_behind` (two) and `nor_do_three_of_12` fail if takeovers are ignored. `nor_does_one_that_was_left_behind` and `a_server_that_loses_its_record_in_the_first_round` were expected failures.

**Review.** An independent review found three faults. A folder that was moved aside, put back and then changed passed for the last one;
the note in the user's home now gives it away. Servers that build their own first state, as in the reference run, had no record, and waited for every peer. The rename of a folder that is a container's
mount point went unseen; that one has no test. It also found the folder that is left behind, which is fixed above.

The review found the changed tests as strict as before. `when_every_server_goes_back` and the scenario `two-histories` need a false word to make their second history, and judge the client as they did.
`with_its_gate_held_open_it_would` now demands more of an empty disk. The older storms draw the same faults from the same seeds.
Without its fix, J3's case failed only on the server's status, since it damaged the whole journal, which the older rules notice. A further case now damages only the last vote, and that server votes twice without the fix.
Another review read the note in the user's home and the record of a server that builds its own first state, and found no fault in them. It found that K4's fix had broken step 4, which is [K10](2027-01-06-bug-K10-a-second-was-forgotten-unnoticed.md).

The empty rounds moved each leader's turn in the simulations. In `a_restarted_server_that_cannot_keep_up`, the slow server then had no header to answer with by the end, and so did not call itself behind.
It now judges that by the last block that it has executed. The test is unchanged.

## What it cost

- One rename and one sync of a folder before each vote, which is two in a round. That lowers the slowest disk that the timeouts bear. It was not measured under load.
- A server whose whole folder was restored needs 2f + 1 peers that vote. Among 4 that is all of them, so a liar that does not answer keeps it out.
- More than f folders that are moved at once need their operators' word. So does a first start from copied folders while a server is absent, and a folder from before this change.
- A takeover takes about half a second, mostly while the server waits anyway. Among 12 it needs 8 peers that answer, where 7 that vote were enough. A copy that votes puts its original in doubt, even if it was only a trial.
- A new network's first block is in round 3, which is two message delays later for each empty round, or a timeout if that round's leader is absent.
- `/v1/status` gains `restore` and `advice`. In an inquiry's answer, "votes" now excludes a server that sits rounds out.

## Wrong guesses

- A file that names its own inode and birth time misses a copy that is written over it in place, and a restore of the journal alone.
- Comparing a file's change time with a time in its contents would catch those. But a power cut can save either without the other, which would look like a restore.
- Syncing the record beside the journal, and not after it, would save the wait. A crash could then leave the record ahead.
- A server that takes itself for new could alone refuse to vote for a block in the first rounds. But its lost vote may have been to finalise one, and giving that round up would contradict it.
- The copy's first vote could serve as its announcement. But a vote need not reach any honest peer that the old folder hears.
- A header that is dated after the start could stand in for the 2f + 1 peers. That would make safety depend on clocks.

## The review of takeovers and empty rounds

**Review.** An independent tester read the counts of peers for 1 to 12 servers, forged and replayed takeovers, and the first start from copied folders, and found that a liar can silence no honest server.
The scenarios `restored-folder`, `two-histories` and `power-folders` held. It found one fault, with real servers. A folder ignores a takeover that it knows of, and kept that knowledge in `data`.
So an old folder that was given a backup of its copy's `data`, as when an operator falls back to the old machine, noticed nothing, and in the simulation voted twice.
The knowledge is now a file in `voted`, and a copy of that folder is always in doubt. `nor_does_one_that_is_given_a_backup_of_its_copys_data` fails without that.
The tests in `troth: backups` count the entries of `voted` to see that an operator's word is gone, and now leave that file out.

A further independent tester found that this file outlived its chain. After a second history or a new founding in the same folder, its view hid every lower takeover.
It now names its key and network, and `--despite-lost-votes` removes it (`a_takeover_is_not_known_in_another_network_or_history`).

## Two folders of one server

**How it showed.** The same review left two cases as expected failures. A server that was only paused voted on beside its copy, since it asked for takeovers only as it started.
And a copy that was truly vouched for announced nothing, so its old folder later forked four servers with one liar.

### The fix

- **Takeovers are ordered.** Each is above every one that the folder knows of or has been shown. Any genuine one above the folder's own causes doubt, whatever its last vote was.
- **A vouching is a takeover.** Before the word is used up, the folder's known takeover is raised to the view of its last vote. Until its record is past the known one, every start first hears min(2f + 1, n - 1 - f) peers.
  If none shows a higher takeover, it announces the next one, and waits for n - 1 - f peers to show that.
- **Peers remind each other** twice a second of the takeovers that they hold, and of their own. That also gives a takeover to a peer that was absent, or has lost its data.
- **A running server has a fence** (`consensus/fence.rs`), which it asks before each signature. A higher takeover shuts it, and so does a later start on the same machine, which a note in the user's home shows.
  The server then saves a doubt, casts no vote and stamps no time until its process is started again. It still follows the chain and answers queries.

### Why it is safe

1. **Shutting the fence is like a crash of the voter.** It never opens again in that run, so the engine cannot send a vote that it has not journalled.
   A vote is recorded under the fence's lock, so none that was signed just before can end the doubt. The takeover is saved as known only after the doubt.
2. **On one machine there is no window.** The copy writes its note before it asks any peer. The original reads the note before it signs in view v, when it already holds a certificate for v - 1.
   If it saw no note, that certificate is older than the copy's questions, and so v <= M + 2 by step 4. The copy sits all of those views out.
3. **An old folder hears of a vouched copy if n > 3f + 1.** The copy has voted only after n - 1 - f peers saved its takeover, and the old folder hears 2f + 1 of the n - 1. They share f + 1.
   A true word means that the copy had the same record, so its takeover is above any that a word leaves in the old folder. If the old folder has announced one since, the copy hears of that in the same way, and is in doubt.
4. **The wait for those peers stops no chain.** With the server itself they are a quorum, and a peer saves takeovers whether or not it votes.
5. **A liar can silence no server that was never replaced.** It cannot forge a takeover, and a folder saves its own before it sends it.
   It can hold back one from a copy that died while announcing, and show it later if it is higher than its successor's. That costs one restart, once. After a second history it could do worse: see the review below.

### What is left

**An old folder beside a vouched copy, among exactly 3f + 1 servers. No protocol can prevent that.** Divide the 3f peers into groups A, B and L of f each.
A vouching exists so that a server goes on while f peers are down, so the copy must vote having heard only A and L. After a power loss, a server must vote unattended having heard only B and L, since A may be dead.
Let L lie, and delay all messages between the two sides. B has never heard of the copy, L denies it, and the old disk is unchanged. So the old folder sees exactly what it would see if no copy existed, and must vote.
Both sides are then quorums. The only ways out are a vouching that needs 2f + 1 peers, which is no vouching, or a restart that needs an operator, which is `every_start_is_a_restore`.
`among_4_no_vouched_copy_votes_unknown_to_its_old_folder` is expected to fail.

**A running original on another machine** was left too, until a peer told it. [The lease](#the-lease) has closed that for a copy that is in doubt, and its review says what remains.

Two processes with the same disk image announce no takeover, and two that start at the same moment can announce the same. So can two vouched folders, if the first stops after it has chosen its takeover and before its peers have saved it.
Their peers see one key that says two things, which is what a liar is.

### Tests

`a_running_server_notices_a_copy` and `a_folder_whose_copy_was_vouched_for` were expected failures, and are otherwise unchanged. The simulation can now run a copy beside its original.
New are `a_running_server_stops_voting_once_one_peer`, `nor_do_three_of_12_whose_copies`, `among_12_no_vouched_copy`, and in `host/voted/tests.rs`, `of_the_copies_on_one_machine` and `a_word_becomes_a_takeover`.
The scenario `twins` needs copies that do not notice each other, so it now gives them separate homes and a genuine record each, and refuses to pass unless they sign conflicting votes.

### What it cost

- One read of a small file before each vote. Once a server has been taken over or vouched for, it exchanges two short messages a second with each peer.
- Among 12, a vouched server needs 8 peers that answer, where 7 were enough. Its start takes about 0.3 s longer if the chain needs it.
- Starting a copy silences a healthy original until that is restarted, even if the copy is stopped again at once.

### Wrong guesses

- A lock for each key would refuse the copy on one machine. But a paused or hung original would then keep its replacement out, and another user could take a lock that all can see.
- A displaced server could take over again by itself. Two that both run would then displace each other for ever, and each turn would open the window anew.
- A vouched copy need not wait for any peer. Then it could vote, and stop, before an honest peer had saved its takeover.

### The review of the fence

**Review.** An independent tester checked the counts of peers and the proof for 3f + 1 servers. The proof holds, given its two premises: that a vouched server, and one that is merely restarted, must each go on while f peers are down.
Notes name a key and a network, so several servers or networks can share a home. The scenarios `twins`, `two-histories`, `restored-folder` and `power-folders` held, at three tenths of the usual load.
Four of the five new tests failed once their part of the fix was taken out. `nor_do_three_of_12_whose_copies` still passed while reminders carried the takeover, but its staging does fork if the old folders miss it, as the first fault below shows.
The tester found three faults, with real servers:

- **Two true words gave one takeover, and the chain could fork, even among 12.** A folder was vouched for and cast no vote. Its copy was then vouched for on another machine, and voted. Each had computed its takeover from the record alone,
  so the old folder took the copy's for its own. A word's takeover is now chosen only after the peers have answered, as described above. `a_folder_that_was_vouched_for_before_its_copy` and `nor_do_three_of_12_that_were_vouched_for` fork without that.
  It costs such a start one more question, of 0.1 s. And if the first folder did announce its takeover, the copy is in doubt, and may need a second word.
- **A replaced server took over again after a state sync,** which makes a new fence. A process now remembers that it was replaced, and announces nothing (`a_replaced_server_stays_silent_after_a_snapshot`, `a_process_that_a_peer_has_told`).
  `of_the_copies_on_one_machine` had pinned the old behaviour, and now asserts the opposite. A process that has never voted still forgets a copy on another machine in this way, as if it had been restarted.
- **After a second history, one liar can halt the chain until the operators vouch.** Backups know nothing of later takeovers. A liar that keeps those back at the start can show them at any later time, to all their servers at once.
  Nothing is lost, and a vouching ends the halt. It was [fixed later](#takeovers-after-a-second-history).

It also noted that the note of starts is read before each vote, so a home on a network file system that hangs now stops that server's votes.

**Review.** A second independent tester checked the choice of a takeover after the peers' answers, and found no fork and no halt. The case of two true words now ends in doubt, whether or not the first folder was started.
Networks of 1, 4 and 12 real servers, with f of them absent, were vouched for at their first start and after moves, and were killed again and again while they announced. So were four with `every_start_is_a_restore`, and four that began a second history. All went on.
Each such start raises the takeover, which can then be ahead of the last vote. A server that then also lost `voted` logged `another copy` despite its word, as the documents say.
Among exactly 3f + 1 servers, the second of two vouched folders can still choose the first one's takeover, if it hears only liars and peers that missed that. No peer can tell it afterwards (reasoned).
The changed tests are as strict as before. `of_the_copies_on_one_machine` and the scenario `twins` demand more, and that scenario held at a fifth of the usual load, with 14 pairs of conflicting votes.
`a_word_becomes_a_takeover` still pins exact views, and the simulations now check that the announced one is new. Their `vouch` does what a real start does with a record of view 0.

## The lease

**How it showed.** A server ran on while a copy took over on another machine. A liar passed the chain on to the original and kept the takeover back, so both voted.
`a_running_server_that_hears_only_a_liar_stops_voting_too` was an expected failure.

**Cause.** The fence shuts when a peer shows a takeover. Nothing made the original wait for a peer that would show it.

### The fix

Let G be min(2f + 1, n - 1 - f), the number of peers that every start hears. The engine is shown a vote or a certificate for view w only once G peers have *granted* that (`consensus/lease.rs`).
This holds for its votes, its certificates, the answers to its fetches, and the finalization from which it starts. Each grant carries the takeover that the peer has saved for this server, and the fence sees that before the grant counts.

- **Grants by view.** A peer sends one unasked whenever it has journalled a newer certificate. If that is for view c, the grant covers views up to c + 1. An answer at a start counts as such a grant.
- **Grants by nonce.** If a message is still held back after 0.1 s, the server asks its peers with a nonce, and repeats that four times a second. G answers cover all that had arrived before the question, in whatever view.
- **A server in doubt finds M twice.** Once enough peers have saved its takeover, it draws a new number for its questions, and counts the peers that vote again. It is silent through M + 2, as before, with that later M.

### Why it is safe

The claim is that the original casts no vote after M + 2. The copy waits until max(2f + 1, n - 1 - f) peers show its takeover. Any G peers share f + 1 with those, so one peer P in both is honest.
With `--liars K` they share K + 1. A peer that has lost its data counts among the f, as above. If P's grant shows the takeover, the fence shuts before the grant counts, and the original signs nothing more.
So P sent its grant before it had saved the takeover. The engine votes in view v only after it has seen a certificate for v - 1, or the votes that make one. There are two cases.

1. **A grant by view let one of those messages pass.** Then P had journalled a certificate for some view c >= v - 2 before it saved the takeover. The answer in which P shows the copy its takeover is later, so it shows c or more, and M >= v - 2.
   A peer reads its view before the takeover for a grant, and after it for an answer, so no race between its tasks breaks that order.
2. **Grants by nonce let all of them pass.** Then every peer's signature in that certificate existed before the last of those questions, and so before P saved the takeover, and so before the copy's second round of questions.
   Step 4 of [the first argument](#why-it-is-safe) uses only the signatures of peers, and gives M >= v - 2.

The engine reports the finalization from which it starts just before it journals that, so P could grant its view and forget it in a crash. But a quorum had journalled that view's notarization before it voted to finalise, so step 4 gives M >= c there too.
No step uses a clock. The lease only delays or drops messages, as a network may, so it cannot harm the engine's own safety. A restart forgets all grants, and the journal holds only what had been covered.

### Why the chain still moves

- **With f peers dead, or silent liars,** n - 1 - f >= G honest peers are left, and each answers a nonce. So a message waits at most for a question that is under way, 0.2 s, and one more round trip. A liar's grants can only help, and its messages for far views cause at most ten questions a second.
- **After a power loss on all,** a peer answers a nonce from the moment that it starts, however far behind it is, and whether or not its engine runs. So no server waits for another's lease. G is what a start had to hear anyway.
  Grants by view alone could deadlock here: two servers that lag would each wait for the other to reach the newest view.
- **On slow links** the usual case has no round trip. A peer that votes in view w has a certificate for w - 1, and sent its grant when it got that. So when a quorum's votes are there, the grants normally are too.
  A lease is counted in views and never expires, so no link is too slow for it. At most 64 messages are held for each peer and channel, and the oldest gives way.
- **A network of one** has G = 0, and holds nothing back. Among 4 servers G is 2, and among 12 it is 7.

### Tests

`a_running_server_that_hears_only_a_liar_stops_voting_too` is now an ordinary test, and is otherwise unchanged. The tests in `lease.rs` check the counts, old nonces, the bound on held messages, and that a fetched certificate is held back.

### What it cost

- One message of under 60 bytes from each server to each peer in each round. It was not measured under load.
- A server that reaches fewer than G peers no longer follows the chain. One peer was enough before.
- A server that has fallen behind together with others may wait 0.1 s and a round trip for a certificate.
- A restored server asks once more, which takes 0.1 s. If the chain moves meanwhile, its silence ends a round or two later.
- The channel of inquiries allows 128 messages a second from each peer, where it allowed 32. So a liar can ask for four times as many testimonies.

### Wrong guesses

- **A lease of one view, renewed by a question in each round.** That put a round trip to a quorum into every round, and failed `the_chain_moves_on_slow_links_and_regains_its_pace` and `nor_does_one_that_keeps_signing_differently`.
- **A lease of eight views, to hide that round trip.** A copy cannot know that its original is dead, so every restored server then had to sit out eight more rounds. For that long it counts against f.
  Four simulations failed: `a_running_server_takes_that_snapshot`, `with_one_of_four_dead_a_server_that_has_lost_its_disk`, `a_server_that_has_forgotten_votes` and `with_its_gate_held_open_it_would`.
  In each, among 4 servers, a second one is or soon goes down while the restored one is silent. Each further round must then be given up with a second, or cannot end at all (read from the tests, and not traced).
  The length of a lease is thus paid for at every restore. The way out was to see that a grant needs no question: the peer's own view dates it, and the copy learns that view from the same peer.
- **Refusing the signature, or holding back the vote, instead of the engine's input.** The engine would send its next try without journalling it, and a vote that is held back can still leave in a certificate.

**Review.** An independent tester checked the counts of peers for 1 to 12 servers, both cases of the argument, and that the lease decodes votes, certificates and fetch replies as the engine does. It found no new fork or halt.
580 storms on new seeds held, and so did the scenarios `quick` and `bare-quorum`, with a debug build at a fifth of the usual load. It added four tests:

- `a_copy_sits_out_the_rounds_that_its_original_entered` fails if M is not found a second time, for which there was no test.
- `a_liars_false_grants_do_not_extend` fails if one grant is enough.
- `renewals_of_the_lease_alone` cuts the power of 1, 2, 3, 4, 7 and 12 servers, leaves f dead, and loses every grant that was not asked for.
- `the_chain_moves_while_f_servers_withhold_their_grants` also delays the links of f others by 2 s. Its run takes about 40 s of simulated time, and about 4 s without the lease.
  The same liars cause as long a delay by withholding their votes, so they gain nothing.

The old fault remains by two narrower roads:

- **The original is paused, and its copy is vouched for.** The word is true when it is given, so the copy votes at once. The original can then enter the rounds that its last grants cover, which are at most two after its peers' last certificate.
  With exactly 3f + 1 servers, liars and peers that missed the copy can also renew its lease. The copy cannot sit those rounds out, since a vouching is for when the chain needs its vote.
  `a_paused_original_enters_no_round` is expected to fail.
- **The copy takes itself for new** (reasoned). It is not in doubt, so it does not ask again after its takeover is saved. It must have heard from every peer that no round has ended.

## Takeovers after a second history

**Cause.** A second history had to begin above every takeover of the first, and no backup knows how far those went.

**The fix.** A takeover's number now has two parts. The low 38 bits are the view, and the high 26 name a history. Numbers are compared whole, so peers and messages are unchanged.
A server that starts with `--despite-lost-votes` announces its takeover in a later history: one after the highest that it knows of, or its clock's time in units of 64 s if that is more. Every other takeover stays in the highest history that its folder knows of or has been shown.
Where a takeover is compared with a vote, only its view counts. A folder that is vouched for without its record does not know its history, and takes that from any takeover that the word covers ([K20](2027-01-06-bug-K20-a-vouching-was-overruled.md)).

**Why it is safe.** Each takeover is still above every one that its folder knows of or has been shown, which is all that the arguments above use. In the first history no number changes.
A copy that knows nothing learns the history from its peers: the old folder voted only after n - 1 - f of them had saved its takeover, and the copy hears an honest one of those. A peer that has lost its data counts among the f, as before.
The clock can only raise a number. It serves for a third history from the same backups, which knows nothing of the second. If it is behind the last attempt, a liar can still cause the old halt, and a vouching ends that.

**Tests.** `no_takeover_of_the_first_history` was an expected failure. Its last wait, for 200 blocks, had never run to its end, and is as long as the harness allows one wait to be. It is now made in four steps, and asserts the same.
`vouchings_and_takeovers_work_in_a_second_history` is new, and so is a test of the numbers in `takeovers.rs`.

**What it cost.** Logs and the names in `voted` show takeovers of 19 digits after a second history.

**Wrong guess.** A fixed margin above the last known takeover would put takeovers ahead of views for good, so that every restart announced one. It would also do for only one second history.

**Review.** An independent tester read every comparison of a takeover with a view, and ran the tests of restores and backups with real servers. It found no fault in safety.
`no_takeover_of_the_first_history` is as strict as before: it still waits for the same height, stops at the first sign of silence, and asserts the same. Only the time that the 200 blocks may take is longer.
One small cost is new (reasoned). After a second history, a folder that is vouched for without its record knows its history only once a peer has answered. If it is restarted before that, its own old takeover puts it in doubt, and it needs another vouching.

## The lease on real servers

**Review.** Another independent tester asked whether the lease halts or slows an honest network, with a build from before it as the control. It found no such halt, and no confirmed write was lost.
Networks of 1, 2, 3, 4 and 12 went through restarts of all, healed partitions and pauses with f down, a vouching of all, and a second and a third history. Those of 4 and 12 also had moved folders and `--liars 0`.
The scenarios `lost-folders` and `grey` held at a fifth of the usual load, and so did two with delayed links and with five lost folders.

The pace was the same, within the noise of a crowded machine, with round trips of 0.1 to 1.6 s, 3% of packets lost, syncs of up to 300 ms, and downlinks of 1 Mbit/s. Among twelve distant servers the median write took 1.0 s, and 0.9 s before.
A server that reached 6 of its 11 peers stopped following the chain, as is stated above, but its clients could still read and write through it. With f dead and further links cut both builds halted, the new one ten blocks sooner.
The runs also showed [K24](2027-01-06-bug-K24-timeouts-swung-between-two-distant-sites.md), which is older than the lease.
