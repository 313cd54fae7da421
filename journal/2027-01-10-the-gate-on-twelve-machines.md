---
area: runs
summary: The first reference run of the gate and the patient clients on twelve machines
---
# The gate on twelve machines

## The question

[One gate](2027-01-10-one-gate.md) and [one schedule](2027-01-10-one-schedule-and-one-budget.md) have run only in a model at a 25th of the peak. Do twelve machines now carry the peak through three faults, does the paused validator catch up, and what gives way first at twice the peak?
One machine of 32 cores cannot answer that, since the validators alone have 48 and the load needs about 160.

The second run asks whether the cheaper blocks and queries make nine validators enough, and whether signed notes end an overload on real links.
The third asks the same without confining the servers to four cores, which spoiled the second.
