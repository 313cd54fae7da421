---
area: recovery
summary: How a server keeps its vote record, and its operators' words, where no snapshot reaches them
---

# The copy of the vote record in memory

**The problem.** [The restart rule](2027-01-09-the-restart-rule.md) needs something that outlasts a crash of the process, and no rollback of the disk. The same goes for an operator's word, and for the word that lets a chain begin.

## The choices

| Question | Options | Chosen, and why |
|---|---|---|
| What holds the copy? | A file with a fixed name, or the name of an empty folder | The folder. Any local user could occupy a fixed name, and so turn every restart into a reboot. The operators' tokens were such folders already, so one mechanism serves all, and a rename needs no file descriptor. |
| What does "one write ahead" mean? | A counter, as the review proposed, or a hash of the previous name | The hash. A disk that goes back counts the same numbers again, so a later snapshot of the abandoned branch can have the copy's count plus one. `a_snapshot_that_has_merely_one_write_more` shows that case. |
| What proves a vouching? | A token of its own, or the copy | The copy, which the command writes for the vouched mark. The separate token is gone. |
| Where does the word for a first start live? | The home, or memory | Memory. An image of a virtual machine would bring a home back. The cost is one command after a reboot between the founding and the first start. |
| How is a candidate cleared? | By the id of a salted announcement, as the review proposed, or by a takeover | The takeover. The salt was built first, and all six tests of newcomers on real processes failed: announcements leave no receipt. A takeover stays in the candidate's row, so it also clears one that crashed before it saw its announcement. But it has only 16 random bits. So a rolled-back newcomer that is also shown only its old chain is cleared wrongly once in 65,536 times. |
| How do tests keep apart? | A memory for each test, or names | Names. A token names its network, so most tests use the real `/dev/shm` and erase their network's tokens. Only those that share golden keys set `TROTH_MEMORY_DIR`. |

A mark's name gained three numbers: a promise's epoch and view, and the hash. Marks of earlier releases stay genuine, and match no copy. Those releases cannot parse the new name, and so doubt it.

## What stayed

The notes, the traces of renames and the takeovers all still decide some case. An old folder matches the memory of a machine that has not rebooted. And after a reboot, a doubt keeps a quorum of old folders from going on, where suspicion alone would not.

## What a review found

An independent review halted seven real validators for good. Three candidates rebooted, and were admitted before their new takeovers were committed. They took those for lost, and entered the epoch in doubt, so too few disks were whole.
A takeover that is drawn only as a proof now keeps the committed one beside it. A row that holds exactly that one causes no doubt.

The review read each pair of a test and its twin, and found them as strict as before. It also noted that an earlier release leaves the copy in memory as it is, so the guide now says to erase that before going back.

## What it costs

- Each record takes one more rename, in memory. That was not measured.
- A vouching, a bound on liars and the word for a second history all end with a reboot.
- A container needs the host's `/dev/shm`, or each of its restarts counts as a reboot.
- A validator that goes back to an earlier release counts as restored.
- The checker's `upgrade-after-crash` is expected to fail. Its nine validators cannot be told from nine that were rolled back to a snapshot from before the upgrade, and the three that stay on 0.1.0 cannot answer them. Its twin vouches for seven.

Outside Linux the tokens are in `/tmp`, under a hash of the boot's id. That was never run.
