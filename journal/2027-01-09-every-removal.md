---
area: recovery
summary: Each place that removes, truncates or replaces a file, and what makes it safe
---

# Every place that removes, truncates or replaces a file

Several bugs deleted the last copy of something: a key, a log, an operator's files. So every such call in the product was read, with two questions. What shows that the contents are covered? Can an error pass for absence?
The commands of `troth-lab` work on networks and reports of their own, and were left out.

## What was unsafe

| Place | What could be lost | Now |
|---|---|---|
| `sql --save` | Any file of that name, or an earlier answer if the disk filled | It replaces only a saved answer, by a rename |
| `rebuilding` | An operator's copy under that name, even the one given as `--from` | The command refuses it |
| `data/snapshot`, `data/shortcut` | An operator's copy under those names | The start refuses one that has a log, a state's file or a `network.json` at its top |
| `state/segments.copy` | An operator's copy, since a draft had that name | The draft is hidden, and named after the product |
| `data/state`, if it is a file | A state that was copied to the wrong name | It is renamed |
| `data/damaged` | A second log that nobody had compared | Each gets a name of its own |
| `servers.json` | An unreadable one was overwritten, and lifted the guard against old backups. It was not synced | An error stops the command, and the draft is synced |
| A mirror in a validator's folder | A `key` that linked to an absent volume passed for none | The link counts |
| `bench --genesis` | `voted`, if `data` linked to an absent volume | The link counts |
| The old log, after a state sync | [Writes of another history](bugs/2027-01-09-bug-G8-a-mount-id-was-reused.md) | The log itself is compared |

`operators_files.rs` and the tests in `volumes.rs` and `files.rs` cover these, except for `bench --genesis` and the sync.

## What makes the rest safe

| Place | Why |
|---|---|
| The old state, after a state sync | The new one is as high, and has its block. One that cannot be read is kept, unless `executed` is complete and covered |
| A damaged log | It is renamed. It is deleted only for the next, and only if it was covered or linked into `kept-N` |
| Logs of old epochs | The state has passed two more epochs. Each block was executed, compared with that history, or kept |
| Trimming the log | Only below the saved state |
| Opening a log | It cuts off only what was never synced. `disk rebuild` and `disk read` open copies |
| A snapshot's plan and rows, and a mirror's spool | Peers supply them again. An unreadable plan costs only that |
| `executed` | It is removed only if the data is gone, or if it missed a block. Without it, more is kept |
| `key` | Only after the running network has gone on without it, and only if the file holds that very key |
| `retired`, `pid`, lock files | They hold nothing that is needed |
| Entries of `voted`, notes and tokens | The new entry is durable first, and the grounds for a doubt go last |
| A backup's state | The store's own atomic save. A first one replaces only an empty file |
| A backup's old proofs and `network.json` | They are known by their contents, and go only after the new backup has passed its check. A sound `network.json` is replaced atomically, by one whose addresses have just worked |
| A founding's folder and drafts | The destination must be empty. A draft is known by its name, its contents and a free lock. Its files are rewritten only before it is published |
| A client's home, an import's record, a cursor | Each is replaced by a rename, and an unreadable one is an error |
| An outstanding write | It is removed once its outcome is proven |
| Scratch files of imports and of the genesis | They are anonymous |

## One position for a folder

Rebuilding, reading and following now share `position.rs`, which checks a saved state and replays the log. A state sync uses the same check, and `BlockLog::compare` in place of its own reading of the log.
A validator that votes still replays through its executor. That must sign each header and pace its saves, so moving it would have added code and removed no known cause of bugs.
