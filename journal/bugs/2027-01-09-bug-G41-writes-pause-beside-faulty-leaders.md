---
state: open
---

# G41, G62: writes pause beside faulty leaders, and after a short outage (open)

**G41.** [On real processes](../2027-01-08-changes-among-traitors.md), replacing three of twelve validators beside three liars paused writes for up to 7.4 s, on a very crowded machine. The simulator, which now runs the real newcomers, did not reach 5 s.

We guessed that newcomers wait 2 s before they join. They do not: even from the first block they had started their engines within 0.7 s of the epoch's end. Beside three dead validators the first header came 3.5 s after that, so the pause is spent in the first views.

We also guessed that the cause is the new epoch's empty record of bad leaders, and carried that record over in a prototype. It gained nothing. Each figure is the longest time without a header, on one seed.

| The three liars | As it is | With the record |
|---|--:|--:|
| Stall, in the first three seats | 3.5 s | 3.5 s |
| Stall, one seat further | 2.1 s | 3.1 s |
| Equivocate, in those seats | 2.3 s | 2.3 s |
| Equivocate, two seats further | 0.8 s | 0.9 s |
| Sign false headers | 1.0 s | 1.3 s |

The first epoch was only a few rotations long, so the record was short. But a leader is passed over only once its proposal arrives, so one that withholds that costs its timeout whatever its record. That is also why three faulty leaders in a row cost 2.4 s.

**G62.** A bare quorum has round trips of 8 s, and as those end, one member is cut off for 6 s. In five runs a write then took 0.6, 9.6, 12.7, 20.9 and 10.8 s.
We tried counting every leader as absent while over f peers are silent, so that the round would be [futile](../2027-01-08-timeouts-grow-only-for-slowness.md). All five figures stayed the same, and we did not trace why.

[J6](2027-01-06-bug-J6-one-write-took-23-seconds.md) has had its attempt, which says why no test of it is expected to fail.

**Tests.** `simulation: epochs::three_are_replaced_beside_three_liars_within_two_seconds` and `timeouts::a_short_outage_at_the_end_of_a_slow_spell_costs_under_ten_seconds` are expected to fail.
