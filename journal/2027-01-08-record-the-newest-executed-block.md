---
area: recovery
summary: How a state sync notices a fork without reading the state or the log, and what it keeps when it cannot tell
---

# Record the newest executed block, and keep what cannot be compared

**The problem.** [The first fix of Y15](bugs/2027-01-07-bug-Y15-a-fork-above-the-saved-state-went-unnoticed.md) compared a snapshot only with the saved state and with the blocks that the running process had executed.
An independent review removed the state of a server that had missed a start from backups. It joined the second history in silence, without 81 confirmed rows that its log held.

## Every path that discards data

| Path | Before | Now |
|---|---|---|
| A snapshot replaces a readable state, and the engine then trims the log | Blocks that had not been replayed were not compared | Compared, or kept |
| The same in place of a long replay | The same | The same |
| The state is missing | Nothing was compared | Compared, or kept |
| The state cannot be read, on a validator or a mirror | It was kept without limit, the log was not, and the fork went unnoticed | Compared, or kept |
| A damaged log replaces the last one in `data/damaged` | Deleted | Only a log that was compared or kept is deleted |
| Damaged segments are repaired | The state's own seals check the rows | Unchanged |
| The log is trimmed as the chain grows | Only below the saved state | Unchanged |

## The design

The file `executed` names the newest executed block. It is overwritten in place before that block's header is signed, which is one write of about 100 bytes and no sync.
It is synced at a start, at a stop, and every 5 s by a task that nothing waits for.

A record that lags can prove a fork, but cannot rule one out. So it carries a fingerprint that says when it is complete. While the server runs, that covers the boot id and the mount id, because the system's cache
outlasts a killed process but neither a reboot nor an unmounting. It always covers the identity of `data` and its log, so a record never vouches for data that was put in their place.
A folder without a record gets one at its next start, which is complete once the log has been replayed. No migration is needed.

A second history is at first shorter than the first, so it has no block to compare. But dates never go back, so a lower block with a later date proves the fork.

## Options that were dropped

These were judged by reading, and not built.

- **A sync for each block** would make the record exact, but slow disks already stall on the syncs in a row.
- **The hash in the name of the vote record** costs no sync. But a vote precedes the execution of its block, so that record always lags, and a server that is catching up casts no vote at all.
- **Trusting only a record that was closed** needs no boot id. But then every crash with damage would keep a whole state.
- **Moving the log aside** would turn a server with a whole journal of votes into one that has lost its disk, and could hide the last copy of a final block from a halted chain. Hard links leave the log in use.
- **Deleting the oldest kept folder** would bound the disk without a stop. But the oldest is the likeliest to be of the first history.

## What an independent review changed

- **The limit of three kept folders is gone.** A server that needed a fourth exited. But each power cut that damages the log leaves one, so the fourth would have stopped a server that release 0.1.0 mends unattended,
  and power cuts strike many servers at once. A test now takes one server through five.
- **Compared states do not pile up.** A readable state is always compared, so it is never the last copy of a write. It is kept only in the first folder, as a base for replaying the log, and only if another state sync still has room.
  Unreadable states are kept without limit, as in release 0.1.0.
- **Two older tests remove the record,** and so still reach the code that they were written for. The one on unreadable states had come to expect an exit, and now again demands that the server mends itself each time.
  A new test runs its first form with the record in place, where the server must stop and leave the state as it was.

## What is left

- Kept data is not compared again later, so logs pile up until an operator deletes them. Most are damaged, and so could not show which blocks they held.
- A final block that the server had stored, but never executed, is not compared. The server did not sign its header, so no confirmation rests on this disk.
- Before Linux 6.8 a mount id can be used again. A volume that loses its cache and is mounted again without a reboot can then pass off a record that is up to 5 s old as complete.
- Recovering rows takes a quorum of rebuilt copies, since no command reads rows from a state alone.

**Tests.** `troth: forks` covers each cause of a state sync with real processes, and reads the lost payment back from the data that was kept. The unit tests of the record cover a reboot, a replaced log, and damage to each byte.
