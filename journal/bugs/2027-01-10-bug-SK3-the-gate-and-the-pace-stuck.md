---
state: partly fixed
---
# SK3, SK4, SK6, SK7: Ways to make the new gate or the pace hold back for nothing

An independent review of [the gate](../2027-01-10-one-gate.md) found these before it landed.

| Id | How it showed | Cause | Fix and test |
|---|---|---|---|
| SK3 | An idle server refused over 90% of visitors whose handshakes took 0.65 s. | The usual round trip was capped at 0.5 s. | Only its drift is capped. `visitors_at_any_mix_of_distances` |
| SK4 | Twelve slow addresses that dialled 25 times a second had 96% of near visitors refused. | They filled the window of recent handshakes. | The estimate goes by addresses that are new in 10 s, while those come at over four a second. `a_dozen_slow_addresses` |
| SK7 | In a model with blocks 600 ms apart, one late certificate cut writes from 990 to 108 KB a second for good. | A full block renewed the limit although certificates were prompt. | It does so only while an earlier block is uncertified. `one_late_certificate` |
| SK6 | One address with 6,000 busy connections had 7% of other visitors refused. | Its own handshake waits behind its own queries, and counts as a visitor's. | Open. Leave out the handshakes of addresses that are beyond their share. |

**What is left of SK4.** With under about four new visitors a second, or with more new slow addresses than honest ones, slow handshakes can still shut the gate to its least share. The fix was tested only in the gate's simulation.
