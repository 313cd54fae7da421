---
area: consensus
summary: The engine's small files are in memory behind one log, so a round takes four syncs in a row and not ten
---

# A write-ahead log for votes

**A round now takes four syncs in a row, where it took ten. The aim was three, and was missed.** A validator with a slow disk no longer falls behind.

## The problem

An independent review gave one of twelve servers syncs of 500 ms for five minutes, and then killed three others. The slow server was over 260 s behind by then, and no header came for 125 s.

A trace of the syncs of a real server, with the quorum waiting for it, showed where they go (*measured*):

| Syncs in a row, for each round | Before | After |
|---|--:|--:|
| The voter makes a file for the round: its folder, the parent folder and the file | 3 | 0 |
| It removes an old round's file | 1 | 0 |
| It journals the notarization and the finalization | 2 | 0 |
| It journals its two votes | 2 | 2 |
| It records them in `voted` | 2 | 2 |

Beside that, the block log's one task waited for a sync of its cache of finalizations for each block, and for one of its cursor. That is why the server fell behind even on empty blocks.

## The options

| Option | Why it was or was not taken |
|---|---|
| Slow the chain while a validator lags in time | It would have to slow to seconds for a block, and any liar could claim that lag. Not built |
| Make the files of later rounds ahead, and remove old ones in the background | Six syncs remain. It does nothing for the block log. Not built |
| Skip the syncs that no vote follows | The engine rewrites a file's last page, and relies on the earlier sync for that to be safe. Not built |
| One log for all of the engine's files | Every block would be written once more, reads would need an overlay, and `troth disk rebuild` would have to replay the log of a backup. Not built |
| **One log for the small files, which live in memory** | Blocks keep their files and their real syncs, so backups and the durability of writes are untouched |

The log is the library's own journal, with a batch of changes as each record and a snapshot at the start of each section. The engine has no hook for "this sync is for a vote", so the signing scheme tells the log.
If that ever failed, the vote record would be ahead of the journal after a crash, and the validator would abstain, not vote twice.

Three syncs would need the record and the journal to be synced together. A power cut could then leave the record ahead, which looks like a restore, and a network would not restart unattended.

## Wrong guesses

- **The log alone made a simulation worse.** With syncs of 600 ms the slow server fell behind where it had not before. Its voter had been so slow that it dropped most notarizations. Now it reported them all, and each cost the block log a sync.
  The queue that held finalizations back from a busy log now holds notarizations too.
- **Votes are not the only promise that rests on the journal.** The proof of the lease needs a peer never to forget a certificate whose view it has granted. A grant now waits for the log, which the next vote's sync usually covers.
- **A `tokio::sync::watch` wakes its waiters in a random order,** so two simulations of one seed differed. A `Notify` does not.

## What an independent review found

- **The removal of old blocks did not wait for the log,** because their archives were opened outside it. After a power cut the cursor could lie before the first block. A simulation whose log never finishes a sync now shows that the blocks stay.
- **An answer to a starting validator is a grant too,** and it showed certificates that were not synced. A peer that then lost power could leave the copy's bound one view short. An answer now grants one view less, which needs nothing of that peer's disk.
- **A server passed on certificates that it could still forget.** In one of 24 storms of lost disks among twelve, two restarted servers therefore voted one block behind a finalization that their peers had sent. A certificate now leaves once it is durable, which adds no sync.
- **The cursor now travels with the votes.** A log of votes from later than the blocks beside it is therefore refused as a mixed folder. A test had used such a mix to stage a lacking block, and now holds the cursor still.

## Measured

`scripts/check-promises one-slow-disk` ran once, with a debug build on a crowded machine. After five minutes the slow server lagged by 6.6 s. With three others dead, the chain made 40 blocks in 120 s, and at least one in every 10 s.
None of 35,011 requests from clients that reach all servers failed, and the slowest took 13.6 s. Of 16,287 from clients that reach only one server, 24 failed.

The simulation of four slow disks with syncs of 2 s, which was an expected failure, now passes.

The review ran `slow-disks` once, with a debug build on four cores. Syncs of 300 ms on four servers left 25 blocks in 40 s, where earlier checks had 10, and the slowest request took 7 s.
In a variant, syncs of 500 ms on four left 15 blocks in 40 s, twice, and none of 5,954 requests failed, though the slowest took 15 s. Syncs of 1 s left 8 blocks, and two strict reads timed out.
