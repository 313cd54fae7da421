---
state: fixed
---

# O11: a validator that had missed a boundary passed a fork, and deleted the last copy of a write

**Found by** an independent test of the operator's tools.

**How it showed.** The network began a second history while one intact validator was away. That one held a confirmed write in its log, above its saved state. It came back after an epoch of the second history had ended,
joined that history with one warning, and deleted its old log after the next epoch.

**Cause.** Following began at the saved state and never read the log. It also marked the record of executed blocks as complete, so a state sync after it would have kept nothing.
O4 and N1 have the same root: three parts each had their own idea of where a folder stands.

**Fix.** `BlockLog::replay` executes a log across epochs, and both following and rebuilding begin with it. A follower then compares its position with the proofs that it holds, and with the next block that it pulls.
Of any blocks beyond a gap, it compares the newest of each epoch, and the record is incomplete until then. A log that cannot be read is kept in `data/kept-N`.

The other option was to treat a conflict with the file `executed` as a fork. That file may be old after a power cut, and may be of data that an operator has replaced, so it would have both missed forks and invented them.
The replayed state is not saved at a fork, since it has no certificate, and `disk rebuild` could then no longer prove the rows.

**Tests.** `it_also_stops_if_it_has_missed_the_end_of_an_epoch` and `it_also_stops_if_it_has_missed_several_epochs`. Both then recover the write.

**Cost.** A validator that has missed a boundary reads the index of its old log once more.

**Review.** An independent review approved the fix.
