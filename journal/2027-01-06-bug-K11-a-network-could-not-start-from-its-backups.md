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

[docs/restoring.md](../docs/restoring.md) now says how to take a backup, and how to start from backups.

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

## What is left

The tester also copied running servers with `rsync`, which reads the log before the state. If every copy's state is newer than its log, no server starts. `copies_of_running_servers_will_do_by_themselves` is the expected failure.

The tester suggested that such servers offer their states while they wait. That cannot work: the engine begins only at a block that it holds, with its finalization, and the block of the newest state is on no disk.
Each state would have to be rebuilt as of the end of its log, and the log rewritten too, since its files are also from different moments. That was not built. Nor would it always do, since a state's file that is copied while it changes can be torn.

## Wrong guesses

- It seemed enough to ignore the signatures that peers show. But a server that had been started once without the word had saved its silence already.
