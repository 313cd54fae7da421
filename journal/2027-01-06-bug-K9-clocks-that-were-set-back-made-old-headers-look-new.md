# K9: clocks that were all set back made old headers look new

**How it showed.** All servers' clocks went back by 30 s, and the chain waited for the date of its newest block. When they stamped again, the header before the last write looked new.
So a liar could have given a client that is not strict an answer that lacked a write of 29 s before. The fix of K2 had only added this to the assumptions.

**Cause.** A header's age is a stamp's time less its date, and the wait counted towards neither.

**Fix.** A server ages the date of each final block by its monotonic clock, for up to 11 s, and never stamps over a second before the result. After a start it does the same with the newest block in its log.
So once a write is 11 s old, every honest server that executed it then makes all earlier headers look over 10 s old, which is the usual `--max-age`. A late stamp is always safe.

**Cost.** For the first seconds after such a wait, new headers look up to 10 s old. No format changed.

**Test.** `simulation/clocks: clocks_that_are_all_set_back_make`, with and without a quick restart.

**What is left.** Each case needs a quorum's clocks to be wrong together, and has a test beside that one which is expected to fail. `--strict` is safe in all of them.

- *The clocks go back during an outage of all servers, by about its length.* No fix exists. Every server and client sees exactly what it would after a quick restart with right clocks.
- *A client allows over 10 s.* Its answer can then be older by as much as the clocks lost. A stamp says one time for all headers. Ageing dates for longer would make usual clients refuse the new headers for as much longer,
  and never giving the time back would leave the network ahead for good after every small correction.
- *The one honest server among f + 1 missed all the blocks of a fast spell.* Its clock was always right, and it can know nothing. Only 2f + 1 stamps on every read would exclude it.

**Review.** An independent review read the fix for restarts, replays, blocks that a liar dates ahead, and small corrections, and found no fault.
While no clock goes back, an aged date keeps the lead that its block had when it was noted, so the fix makes no stamp later than that block already could.
