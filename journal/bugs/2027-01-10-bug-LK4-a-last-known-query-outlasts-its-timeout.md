---
state: open
---
# LK4: A last known query outlasts its timeout

The scenario `totals`, with seed 326677, found it. In a halt, a client that reached only three liars took 38.4 s to report a timeout of 30 s. No answer was wrong.

`or_last_known` begins its search at the first sign of a halt, and gives it a whole timeout. The first page of the query then gets another. So a server that shows the sign late, and then falls silent, stretches the call.

One deadline for all three would cut a slow search short just where the last known state is wanted, so it is open. The scenario `late-sign` is its expected failure. `totals` still holds every call to its timeout, and so can fail by this bug.
