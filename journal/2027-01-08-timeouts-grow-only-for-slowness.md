---
area: consensus
summary: Wrong clocks, outages and absent leaders lengthen no wait, and the round trip sets a floor
---

# Timeouts grow only for slowness

**The problem.** An independent review set all clocks back for 179 and 312 s while 2 of 12 validators were down. Every round was lost, so the timeouts grew beyond 40 s, and the validators were ready only 73 and 103 s after the correction.
Also, between two distant pairs of validators the median of three rounds was short whenever the next round was long.

**The changes.**

- While the agreed time is behind the newest final block, a round counts as having taken no time. No timeout could save it, and no leader can bring that state about.
  We first discounted only rounds whose own verification waited for the clocks. That failed in the simulator, where the timeouts still reached 69 s: later blocks built on a parent that was still waiting, so their verification never began.
- A leader that has not been heard for 2 s gets only the usual timeout. The engine's clock jumps ahead for that. Running it at its normal rate for that round would, on slow disks, also have used up the next leader's time, which begins before we hear of the round's end.
  If more than f are that silent, the rule is off, since a narrow link can take longer for one block.
- A round is allowed twice the round trip that f + 1 peers have shown, which the clock probes measure anyway.

**What we did not do.** One quick round does not reset the timeouts, since a Byzantine leader could then keep them too short for every honest one. It takes f + 1, which is a second among twelve.
The cap stays at ten minutes, because only real slowness reaches it now.

## One rule for futile rounds

The first two changes above were later replaced by one rule, in 484ada35. In [a run under overload](2027-01-08-a-full-table-refuses-newcomers.md), with three validators dead, three pauses of a fourth had grown the timeouts to 4.9 s, and no row was written for 20 s.

**Our guess that the timeouts caused that stall was not borne out.** Without the overload, the same pauses cost the simulated chain nothing once they ended. But a sweep of 20 simulated stories found two other gaps. A leader was tested only as its round began,
and a timer that had been set stayed long, including the one after which the engine repeats a lost vote.

| Story, with one seed each | Seconds to full pace, before | After |
|---|--:|--:|
| f are dead and one more is paused three times for 3 s, among 4 and among 12 | 0 | 0 |
| Syncs take 8 s for 200 s, and a needed validator is then cut off for 30 s | 34 | 0 |
| Syncs take 8 s for 240 s, and a leader dies as that ends | 26 | 6 |
| Round trips take 8 s for 120 s among twelve, and a needed validator is then cut off for 30 s | 8 | 4 |
| The same among four, with a cut of 6 s | 12 | **12** |

Blocks were counted in steps of 2 s. The other stories took at most 10 s, both before and after.

A round is now futile once its leader is absent or the validator cannot date a block. That is checked every second and holds until the round ends. The engine's clock then runs at its normal rate, and timers follow it. The jump of the clock is gone.
We had rejected the normal rate because the round's end was reported only after a sync, but since [the write-ahead log](2027-01-08-a-write-ahead-log-for-votes.md) a nullification waits for none.

| Other option | Why it was not taken |
|---|---|
| Call a round futile once a quorum has been silent for 2 s, which would mend the last row | Narrow links can be that silent in every round, and their timeouts would never grow. Not built |
| End the futility when the quorum is back | The timer for repeating a vote would be long again just when it is needed. Not built |
| Delete the shortcut after two slow rounds | The tests of slow disks still passed. But with four disks at 1 s the slowest write went from 12 and 10 s to 12 and 18 s in two placements, and at 2 s from 16 and 20 s to 24 and 22 s |
| Delete the floor of two round trips | `it_keeps_its_pace_between_two_distant_pairs` failed |

**A test that was wrong.** `large_blocks_get_around_a_missing_link` failed after the change. It read one server in the instant in which another had the certificate, which reached the first through a relay 3 ms later, and 0 to 89 ms later on six seeds.
It now waits 250 ms, with the same seed, load and limit. An independent review checked that, and the rule.
