---
area: consensus
summary: Errors of the block log's disk are caught by type below the consensus engine, and never taken for damage
---

# Errors of the block log's disk are caught below the consensus engine

## The problem

Damage to the block log sets the log aside and starts a state sync. A full or failing disk must only stop the server. The
engine reports all of these by panicking, so the server matched the panic's text against 12 substrings, after a trial write
to the disk. An independent review of the code objected to that.

The objection was right. Some panics leave out their cause, and a disk that was full a moment ago may pass the trial. We
failed each of the first 40 reads, writes and syncs of a start once, on a real process (*measured*):

| Fault | Taken for damage, before | Now |
|---|---|---|
| a read, with `EIO` | 0 of 40 | 0; all are `DiskError::Io` |
| a write, with `ENOSPC` | **4 of 40** | 0; all are `DiskError::Full` |
| a sync, with `EIO` | 0 of 40 | 0; all are `DiskError::Sync` |

## What we chose

The wrapper around the engine's runtime also wraps its storage (`runtime/disk.rs`).

- **An operation that fails never returns, and no later one starts.** Its typed error is kept, and the server stops with it. So
  the engine never sees an error of the disk, and cannot retry a sync or mistake a failed read for a torn write.
- **What is left is damage:** a corrupt file header, any error from opening one of our journals, and a panic in the one
  engine task that reads blocks. A panic in any other task stops the server.
- **After a disk error the server drops the log's pages from Linux's cache.** A failed sync leaves its pages marked as clean,
  so the next start would otherwise read data that is not on the disk.
- The engine's runtime drops the system's error when it creates a file or a folder. That is still a disk error, and the trial
  write remains only to say whether the disk is full.

## What we rejected

These were reasoned about, and not built.

- **Returning the error after noting it.** The engine then panics in several tasks at once, and each of its recovery paths
  would have to be trusted with an error that it may not expect.
- **Wrapping only the two archives that we hand to the engine.** It keeps the recent blocks, the votes and the saved height in
  files of its own.
- **Proving damage by reading the whole log again.** It needs the engine's private layout, and misses a block that is absent.

## Tests

The simulated disk can now fail a write halfway, lose the writes of a sync and then sync again, and fail a read. The storms
draw these faults too. In 1,000 storms of 4 servers and 150 of 12 they stopped a server 890 times, none was taken for damage,
and every promise held. By hand, a server whose log was on a full tmpfs stopped with "it is full", did so again in five starts
with 0 to 64 KiB free, and resumed from its log once there was room.

## Not covered

- Damage below a checksum is still inferred, since the engine has no typed error for it. A bug in the engine's block task
  would be taken for damage. The log is set aside only after peers have proven a newer state, and it is kept.
- If the process is killed between a failed sync and its own stop, the cached pages stay. We have not tested a device that
  really loses writes.
- If the engine's runtime cannot lock or sync the log's folder as it starts, the server stops with the engine's own words.
