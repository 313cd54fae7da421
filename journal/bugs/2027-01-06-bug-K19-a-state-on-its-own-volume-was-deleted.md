---
state: fixed
---

# K19: a state on a volume of its own was deleted

**How it showed.** An independent tester of the operator's tools made `data/state` a mount point. At its first state sync the server deleted its state, failed to remove the folder, and did the same at every later start.
A damaged log on a mount point could not be set aside either. A link to another volume was silently replaced by a folder.

**Cause.** Both steps removed or renamed the folder itself, and the first destroyed the old state before it knew that it could put the new one there.

**The fix.** A state is one file, so that file is replaced by a rename. Across volumes it is first copied beside the old one, and synced. The old state is whole until the rename.

A log that is a link, or that cannot be renamed, is set aside inside itself. Moving its entries takes many steps, and a part of a log must not pass for a whole one.
So the first step makes the folder `setting-aside` in it, and the log counts as missing for as long as that exists. When the new state is in place, the entries are moved there, and it is renamed to `damaged`.

**Why it is safe.** After a crash at any step the server finds either its old log, or no log, or an empty log beside a snapshot that is still to be finished. It could meet all three before.

**Tests.** `troth: a_state_and_a_log_on_another_volume` uses links, and fails without the fix. A unit test in `volumes.rs` interrupts the steps. Mount points need privileges, so only the tester's script covers those.

**Cost.** A volume for the state needs room for two states, and a state sync copies the new one once more. `troth cluster join` still makes a plain `data`, which the operator can then move.

**Review.** An independent tester killed a server with a damaged log at 27 points between setting the log aside and removing the snapshot's folder, 22 of them with the state and the log on mount points.
It came back each time with every row, and then voted. Power cuts were not simulated. The recipes that move `data` away cannot rename a mount point, which `docs/restoring.md` now says.
