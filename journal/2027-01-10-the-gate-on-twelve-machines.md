---
area: runs
summary: Nine validators now carry the peak through three faults with 25 failures, but visitors are turned away as the three return, a surge does not end in 10 s, and the cost of a query rises once the tails fill their memory
---
# The gate on twelve machines

## The questions

[One gate](2027-01-10-one-gate.md) and [one schedule](2027-01-10-one-schedule-and-one-budget.md) had run only in a model at a 25th of the peak. Do twelve machines now carry the peak through three faults, does the paused validator catch up, and what gives way first at twice the peak?
One machine of 32 cores cannot answer that, since the validators alone have 48 and the load needs about 160.

The second run asked whether cheaper blocks and queries make nine validators enough, and whether [signed notes](2027-01-10-visitors-that-cannot-be-carried.md) end an overload on real links.
The third asked the same without confining the servers to four cores, which had spoiled the second.

## The runs

Each was `scripts/reference-run` with `HISTORY=1 PHASE_SECONDS=150 TUNE_TCP=0 SURGE=20:100000/5000,40:50000/5000`, over 45M rows. The builds were plain releases, **not built from a profile**.
Twelve virtual machines of 8 cores each held a server to 4 cores and 2,925 MB, in three sites 80 ms apart. The load came from 24 or 25 more, 50 ms away. A process could have 20,000 open files, which bounded each server's connections.

Each run had other machines, whose speeds differed by up to twofold, and each build ran once. So **the runs show no change's own gain.** In each, the host withheld over a core from at least one server. The quota's period was 50 ms in the first two, and 20 ms in the third.
None of 744, 776 and 919 compared answers was wrong, and 23 of the second run's were undecided.

| Queries a second; failed requests | Healthy | One killed, one paused, one lying | Those back | Twice the peak for 20 s | The 40 s after |
|---|--:|--:|--:|--:|--:|
| 0.3.0, [its better run](2027-01-10-a-hint-that-said-calm.md) | 49,400; 0 | 46,900; 59,000 | 14,600; 1,792,000 | | |
| 1. The gate and the schedule (0c824cb4) | 49,373; 0 | 41,054; 165,511 | 31,792; 305,450 | 32,933; 17,803 | 34,697; 20,362 |
| 2. With the work on speed, notes of 2f + 1, and confinement | 49,393; 0 | 40,660; 1,173,129 | 36,556; 2,353,860 | 45,490; 793,746 | 39,304; 757,968 |
| **3. Without confinement, and with notes of a quorum (f865e45e)** | 49,413; 0 | **49,626; 25** | 49,331; **127,433** | 51,330; 315,175 | **42,154; 786,686** |

The first run's failures are too few to compare, since its load ran out of sockets and cut two million visits short. In the others, nearly every failure was a visitor that stayed away at once. No write failed in the third run.
In its surge and afterwards, the load reached a limit of its own at times.

## Where the time goes

This is the third run. The limit is the network's round trips of 50 ms, and 80 more for a time reading while a server of each site is down.

| ms | The limit | Slowest 1% | In the first run | Aim |
|---|--:|--:|--:|--:|
| Healthy, open connection | 50 | **214** | 216 | 130 |
| Healthy, new connection | 150 | **547** | 648 | 260 |
| Healthy, a write | about 500 | **1,056** | 1,247 | 1,000 |
| Three faulty, open connection | 130 | **371** | 10,461 | 165 |
| Three faulty, new connection | 230 | **6,926** | never | 275 |
| Three faulty, a write | about 500 | 1,278 | 2,472 | 1,500 |

The typical query took 89 ms in health and 159 beside the faults, against 143 and 244 in the first run. The columns below say what half of the machines stayed within, what 90% did, and the last.

| From `scripts/time-spent` | Healthy: half | 90% | The last | Faults: half | 90% | The last | First run: half, in each |
|---|--:|--:|--:|--:|--:|--:|--:|
| A query inside the server, typical, ms | 23 | 44 | 46 | 44 | 117 | 118 | 61; 163 |
| Its slowest 1% | 96 | 155 | 379 | 244 | 392 | 496 | 148; 430 |
| A block, typical (aim 80) | 82 | 141 | 177 | **121** | 179 | 195 | 119; 151 |
| A save, typical | 72 | 96 | 118 | 88 | 144 | 148 | 77; 114 |
| Cores computing (limit 0.63; aim 3.0 in the faults) | 2.96 | 3.32 | 3.51 | **3.48** | 3.71 | 3.76 | 3.06; 3.48 |
| of those, serving | 1.48 | 1.70 | 1.74 | 1.88 | 1.92 | 1.94 | 1.59; 1.82 |
| of those, executing at a low priority | 0.81 | 1.00 | 1.11 | 0.89 | 1.01 | 1.09 | 0.91; 0.87 |
| of those, the mesh; gossip; saves | 0.24; 0.10; 0.18 | | | 0.22; 0.10; 0.26 | | | 0.53; 0.60 together |
| Of 50 periods a second, those in which the quota ran out | 13 | 21 | 28 | 25 | 37 | 42 | |
| The port is paused, ms a second | 7 | 103 | 241 | 196 | 419 | 482 | 35; 657 |
| MB read; written | 35; 21 | 37; 21 | 37; 21 | 50; 32 | 57; 33 | 60; 33 | 36, 21; 49, 34 |
| MB sent | 52 | 53 | 53 | 64 | 78 | 82 | 53; 58 |
| Share of the time in which a thread waits for the disk | 1% | 1% | 5% | 1% | 1% | 5% | 1%; 1% |

The machines were busy, and did not wait for each other or for the disk. The last in health was server 11, whose host withheld 2.6 cores, and later 3.6. In the faults it was server 2, on a slow host.
The killed validator was answering 44 s after its return, and the paused one after about 70 s. Both took 125 to 140 s in the first run.

## What stands in the way

1. **A server becomes dearer once its tails have filled their memory.** That happens after about 1.8M written rows, which is by chance when the faults begin. It was taken for an effect of the shortage, but the liar of the second run, which served almost nobody, showed it too.
   Writes to the disk then rise from 21 to 50 MB a second and reads from 35 to 90. A query misses the cache 0.87 times in place of 0.65, and every server warns that it holds 80 to 160 MB too much.
   On one server, huge pages fell from 98% of its memory to 43%, page faults rose from 160 a second to 7,400, and the system's cache fell from 1,100 MB to 600.
   Our guess is that `make_headroom` feeds this. Evicted tails free scattered memory, so the excess stays, and it then splits huge pages before every save. Nothing has been tried. **The healthy phase is too early to show it.**
2. **Visitors were turned away as the three came back,** for about 45 s, at a load that nine had just carried. The two that were replaying signed notes of 95%, and server 11 lagged too, so six busy validators were enough for a quorum.
   A validator that is catching up says nothing about the crowd, and perhaps should sign nothing. That has not been tried. Waits had risen before the return, so the first cause has a part in it.
3. **The surge did not end.** Blocks fell to 2.3 a second afterwards, servers 6 and 11 lagged, and a sixth of the queries were refused until the run ended 40 s later. A laggard also reopens its gate, and then spends a core on refusing queries as behind.
4. **The quota stops a healthy server in a quarter of its periods,** although it uses 3 of its 4 cores. With slow hosts, that is our guess for the healthy tail.
5. **The profile is flat.** No function has 2% of a survivor's time.

## What failed

- **Confining a server to four cores** took a seventh of its capacity, since the machine's network ran on the same cores. [That entry](2027-01-10-what-a-query-waits-for.md) has the design. Blocks fell to 2.4 a second, and 197,000 writes failed.
- **Notes of 2f + 1 validators for any cause** turned away a quarter of the visitors while the best servers had room. Four slow hosts and the three faulty ones were enough to sign.
- In the first run a publisher's host went dark for good, as with the prototype. It did not in the other two.

Since the third run, the rules for notes of a full link have changed. Those have run only in the model and in simulation.
