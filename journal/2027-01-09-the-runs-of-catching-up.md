---
area: runs
summary: Restarted validators draw level on busy cores, at their neighbours' cost; a laggard no longer makes a surge fail
---

# The runs of catching up and of a surge beside a laggard

These are all the runs on real servers for [G30](bugs/2027-01-09-bug-G30-restarted-validators-stay-behind.md) and [G31](bugs/2027-01-09-bug-G31-writes-fail-in-a-surge.md).
They had five cores to themselves, on a machine whose other cores and disk were very busy. The servers ran as root, and so could raise their priority.

"Fixed" is a release build from before two later changes: it raised the priority from a lag of 1 s and not of 10 s, and it counted more as congestion.

## Restarted validators

The tester's script runs the scenario `overload` with seed 23601, while a neighbour takes half of the servers' two cores. Its control is that scenario unchanged.

| Build | Neighbour | All were current after | Other limits that were missed |
|---|---|---|---|
| 0bbf725c | yes | over 90 s | |
| feaa615e | yes | over 90 s | the gap |
| feaa615e, without the crowds | yes | over 60 s, when it was ended | |
| fixed | yes | 50 s | the gap, the mirror, and the waits (827 ms) |
| fixed | yes | 66 s | the gap, the mirror, and the waits (549 ms) |
| fixed | yes | 54 s | the gap, and the mirror |
| fixed | no | 21 s | |
| a test build with both later changes | yes | 76 s | the gap, the mirror, and one request of a client with one honest server |
| the same | no | 32 s | |

- **The gap:** no admitted client was answered for over 10 s of an overload. The build before the fix missed that too.
- **The mirror:** one query through the second mirror got no recent header in 30 s. Three validators were catching up on the one core that all fourteen servers had, and the chain made under a block a second. That is a cost of the fix where servers share a control group.
- **The waits:** the p99 was over twice the usual, 10 to 25 s after a crowd. Blocks were about a second apart there, so a server that lacked one or two already took precedence over its peers. We think that this was the cause, and it now takes a lag of 10 s.

`near-capacity` and `slowest-server` each ran once on the fixed build, and every promise held. The slow servers stayed under 3 s behind.

## A surge beside a laggard

The tester's script gives one validator 1.2 times the processor time that it took at the peak. On this machine that seldom left a laggard, so we also ran a copy with 0.8 times.

| Build | Its processor time | Back-pressure began | Failed writes |
|---|---|---|--:|
| feaa615e, twice | 1.2 | no | 0 |
| feaa615e | 0.8 | yes | 26,002 |
| fixed, three times | 1.2 | in one run | 0 |
| fixed, three times | no limit | no | 0 |
| fixed, three times | 0.8 | yes | 0 |
| fixed, once before those | 0.8 | no | 1,911 |

In that last run the load generator was itself up to 10 s late, and ran out of sockets. We suspect the shared disk, and kept the folders in memory from then on. The cause is not proven.
