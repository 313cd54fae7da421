---
state: fixed
---

# K7: a server that was cut off while it replayed gave the replay up

**How it showed.** A server that was over 256 blocks behind, and reached no peer for 30 s, stopped with "no peer has supplied the block after 44, which they may have trimmed",
although every peer had every block. It then waited for a new block at which to begin a state sync. With f others dead, that block needed this very server.

**Cause.** The executor measured the time since it first missed the next block, and so also counted time in which no peer was in reach.

**Fix.** It counts only time in which new final blocks keep being announced: a gap between two of them counts for 2 s at most.
So a replay is given up only while the chain is moving without this server, which is when a state sync can begin.

**Test.** `simulation: replay::a_server_that_is_cut_off_while_it_replays_goes_on_replaying`. Its second seed fails without the fix.

**Cost.** If blocks are over 2 s apart, trimmed logs are noticed later than after 30 s.

**A wrong guess.** The prototype counted while a quorum was in reach, and looked once a second even if the chain stood still. A slow replay could then be given up
just when no state sync is possible. That look belongs with the fix of K5, which lets a state sync begin on a chain that stands still.

**Review.** An independent review read the fix, and found nothing.
