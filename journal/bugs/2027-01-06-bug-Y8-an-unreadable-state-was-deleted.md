---
state: fixed
---

# Y8: a state that could not be read was deleted, although it might be the last of its history

**How it showed.** The fix of [K17](2027-01-06-bug-K17-a-mirror-erased-the-first-history.md) named this gap itself. A server is absent while its network starts again from backups, and its state has a confirmed row that the second history lacks.
If that state cannot be opened when the server comes back, a state sync replaces it. The file may be damaged in one sector, or the disk may only fail to read for a while.

**Cause.** A state that cannot be opened names no height and no block. It was treated as one that is missing, so neither the check of the history nor the least height protected it.

**The fix.** Such a state is renamed to `data/state/damaged-N` just before the new one is put in its place, and the log says so. That holds for mirrors too.
An earlier file of that kind is never replaced, since nothing shows which of two matters.

**Why it is safe.** It adds one rename within one folder, after the new state has been built. After a crash just there, the server has no state and a stored plan, and finishes that plan.

**Test.** `troth: forks::states_that_cannot_be_read_are_kept` damages the state twice, and fails without the fix.

**Cost.** Each such state takes its room until the operator deletes it. A later state sync may lack that room, of which the server warns at its start.

**What is left.** The server joins the second history, and does not stop at the fork. No command reads rows from a damaged state.

**A design that was dropped.** To keep only the newest such file, as is done for logs, would bound the room. But a disk that has damaged one state is likely to damage the next, which would then erase the one that matters.

**Review.** An independent tester damaged a real server's state 40 times, and killed 27 of the state syncs at a rename, a sync, a copy or a removal. In half of the runs the state and the log were mount points.
The server came back each time, and every damaged state was kept byte for byte. Power cuts were not simulated.
