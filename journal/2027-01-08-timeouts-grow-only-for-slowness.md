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
