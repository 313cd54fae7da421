---
state: partly fixed
---

# K11: a network could not start again from its backups

**How it showed.** An independent tester of operations backed up one stopped server at a time, restored all, and ran `troth disk vouch --despite-lost-votes`. No server ever answered again, with 4 servers or 12.
That was so even if one had kept its whole disk. Our tests had taken all their backups from one standstill.

**Cause.** The command rewrote only the record in `voted`. But a later backup holds signatures that an earlier one lacks. So every server but the newest was shown a vote that it had forgotten,
sat out the open rounds, and saved that decision. No command lifted it. A server without a backup also needed offers of a state from f + 1 others.

## The fix

The command now leaves a word in `voted` that a second history may begin. While a server has that word:

- Signatures and takeovers that peers show do not silence it, and its new decision replaces any that it has saved. It still follows the newest final block that any peer shows, and votes in no round below the highest certificate.
- It waits 30 s for peers that do not answer, since one of them may have the newest backup.
- If it needs a state and the chain stands still, one offer will do. It still takes the highest, checks its certificate, and takes none below its own.

[docs/restoring.md](../../docs/restoring.md) now says how to take a backup, and how to start from backups.

## Why it is safe

1. **Without the word nothing changes.** A server with it may vote twice, and so counts among those that lie, as the command has always said.
2. **The word cannot linger.** It is kept as [a bound on liars](2027-01-06-bug-K4-more-than-f-lost-disks-halted-the-chain.md) is. No copy keeps it, and the server's next vote removes it, as do a move of the folder and every other `troth disk` command.
3. **It loses no more than it must, if nobody lies.** Each server first executes every block that an answering peer shows to be final. So if one whole disk takes part, all that it holds as final is kept.
4. **Clients are not deceived.** One that has seen a lost block stops at the fork, as before.

## Tests

`troth: backups` starts from four backups, from three, from three and a whole disk, from one, and from one beside three copies of running servers. All five fail without the fix. A sixth starts the newest backup last.
`host/voted/tests.rs` checks that the word does not linger.

## What it cost

`voted` has a further kind of entry. A second history begins 30 s later if a server is absent.

## What that left

The tester also copied running servers with `rsync`, which reads the log before the state. If every copy's state is newer than its log, no server starts.

The tester suggested that such servers offer their states while they wait. That cannot work: the engine begins only at a block that it holds, with its finalization, and the block of the newest state is on no disk.
Each state would have to be rebuilt as of the end of its log, and the log rewritten too, since its files are also from different moments. That was built later, as below. It does not always do, since a state's file that is copied while it changes can be torn.

## Wrong guesses

- It seemed enough to ignore the signatures that peers show. But a server that had been started once without the word had saved its silence already.

**Review.** An independent tester followed `docs/restoring.md` on real servers: 4 and 12, with backups taken under load, 1,600 blocks apart, or beginning at a snapshot, and with empty disks beside them.
No row that the newest backup held was lost, and the word was gone from every folder afterwards. Three cases failed.

- **The newest data was ignored if its server had not voted since it got it,** as when it had caught up during a halt. The others went on from their backups, confirmed a write, and then met the first history and stopped for good.
  A server showed its peers only what its engine had journalled, and [K13's fix](2027-01-06-bug-K13-a-follower-denied-the-chain.md) read the block log only if that journal had no finalization at all. A start now does so whenever the log is ahead.
  That is safe for K13's reason: an answer only gains a true certificate. `the_newest_data_counts_though_its_server_has_not_voted_since` forks without the change.
- **A clean backup of a server that was fetching blocks has a final block above a gap.** All servers then wait for blocks that are on no disk, in 2 of 9 runs that stopped a server just after a pause. It too needs a log to be cut back.
  Going on below the gap without that would put other blocks at heights that the log has filled.
- **With `every_start_is_a_restore`, a state sync uses the word up,** and the servers then wait. The procedure now says to turn that setting off meanwhile.

## Backups whose state and log do not meet

`troth disk rebuild --from DATA FOLDER` now makes a server's data from any server's backup. It executes the backup's log as far as its first gap, and takes the highest block that is in the resulting history and has a finalization.
That may be below the backup's state, which holds every past version and header. It then builds the state as of that block as a state sync would, and a new log with that one block.

Every operator rebuilds from the same backup. A rebuilt state has no certificate, so no peer could verify it in a state sync. But a quorum that starts from it signs its header, and the rest can then fetch it as usual.

**Why it is safe.**

1. **It changes no rule of voting, and not the record of votes.** A rebuilt server is one that has taken a snapshot and lost its log. It sits out what it may have forgotten, until its operator allows a second history.
2. **The new data is a prefix of the first history.** The block has a genuine finalization, and is the one that the header names. The rows must make that header's root. The header is checked by the saved certificate where that can be reached, and the command says if it cannot.
3. **Nothing of the lost part is carried over:** no later block, finalization or certificate. Any of those would make the second history wait for good, or stop as diverged.
4. **Nothing is erased.** The command works on copies, refuses a folder that has `data`, and puts the new data in place by one rename.

It is an operator's command because it gives up writes whose blocks an absent server may still have, which no server can rule out.

**Tests.** The two expected failures in `troth: backups` now run the command, and check the rows. `an_old_state_and_another_servers_torn_log_will_do_for_a_quorum` has the way forwards and a server that fetches the result.
`rebuilt_servers_begin_no_second_history_without_the_operators_word` checks point 1.

**Cost.** Writes that only the state had, after the end of its log, are lost. The command needs room for a copy of the backup.

**What is left.** It takes one whole state, and one log with a block that the state can reach. A torn state is not mended from other copies. A state with no block at all cannot be used, as from a server that had only just installed its first snapshot.
`a_backup_without_any_block_will_do` is the expected failure. To close it, a server would have to save a block and its finalization with each state.

**A trial.** Four servers with 200,000 rows were copied file by file under 200 writes a second. Two copies whose states were read at once were rebuilt in 5 s each, from height 148 back to 106 and to 120, and the network went on from the first.
Two whose states were read slowly, over 6 s and 12 s, were torn, and the command refused them as damaged.

**Review.** An independent tester copied running servers under load, rebuilt from one copy, and began a second history, nine times with 4 and 12 real servers. The command was killed at random moments, and in seven runs so were the starting servers.
The chain went on each time, and the rows as of the rebuilt height were those of the first history. On 400 backups, nearly all with one file damaged or missing, the command never panicked, left half a result, or printed two headers for one height.
Damage to the log can end it early, and the command then goes back further, so heed the height that it prints.
The command could not be used where `data` is a mount point.

## Rebuilding on a mount point

The command refused any `data` that existed, since it put the new one in place by a rename. The way round took a second folder with a copy of the key, and copies by hand.

It now refuses only a state, a part of a log, an unfinished snapshot, or another network's label. If `data` exists, the command works inside it, and fills `data/log` and `data/state` where they are.
The log counts as missing, by [K19's marker](2027-01-06-bug-K19-a-state-on-its-own-volume-was-deleted.md), until it and the state are whole and synced. So a crash leaves a server that has lost its log, and never a part of a log that passes for the whole.
The cost is that the operator must then empty those folders again before a second try. `troth: backups::data_is_rebuilt_on_the_volumes_that_held_it` uses links, and fails without the fix. Four real servers also went on after a rebuild onto mount points.

**Review.** An independent tester ran the command about 300 times on three layouts of real mount points, killed it each time at another step, and filled each volume in turn. The data that had been moved away never changed,
and no part of a log was left without the marker. Each network then went on, one of its servers from a rebuild that had been killed half way. Such a server keeps `data/rebuilding`, which may be deleted.
The recipe had a trap: to move a second state into the same `.kept` overwrites the first without a word. It now asks for a new folder each time.
