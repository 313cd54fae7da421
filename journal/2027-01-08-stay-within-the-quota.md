---
area: overload
summary: Queues are paced under a quota of CPU while headers are late, and writers keep their connections
---

# Stay within the quota, and keep a writer's connections

## The problem

On twelve machines, survivors at 3.9 of a quota of 4 cores refused 519,000 writes as overloaded. On one machine, `scripts/overload double` did not always recover.
Twelve servers of a third of a core spend half of it on consensus and time readings, so they did not show the first fault. Four servers with heavy writes did:

    scripts/overload troth double --validators 4 --rate 4500 --rows-per-s 4000 --cores 0.9 --seconds 14 --rows 100000 --seed 1

That load is just over their capacity even before it doubles, so it tests the writes' share and not the recovery. It showed two causes.

1. **The kernel stops all threads once a quota is used up.** A crowd keeps several threads busy, so the chain stood still for most of each period.
2. **Writers destroyed their own connections.** A write that all servers had refused was copied 250 ms after it got through, and each copy that lost closed its connection.
   So every write needed a handshake from servers that were refusing those. Writes made 28,000 calls a second for 4,000 rows, although headers were under 2 s old.

## The options

All figures are single runs of optimised builds without LTO, on a machine with a load of 150 to 1,500 on 32 cores. Its speed varied a lot. No compared answer was wrong.

| Servers | Writers | Failed writes | Answers a second in the overload |
|---|---|--:|--:|
| As before | As before | 14,064 | 5,796 to 6,153 |
| Always pace the queues to 95% of the quota (511fc4bb) | As before | 4,413 | 3,131 to 6,370 |
| As before | Wait 2 s, and read the losing replies | 1,291 | 3,126 to 4,755 |
| **Pace them while headers are over 1 s old** | **The same** | 17 | 976 to 1,712 |
| The same, with three mechanisms that were later removed (\*) | The same | 0 | 4,759 to 6,518 |

(\*) These were the resets on a full link, the longer priority below, and [early calls](2027-01-08-the-models-old-limits.md). We did not find out whether one of them or the machine made the difference in answers.
So writes now keep their share, but in this run it may cost queries much more than the time that the writes gain. The two changes to writers were not measured apart.

- **Putting the serving threads to sleep** (a961134e) had [shown no gain](2027-01-08-a-full-table-refuses-newcomers.md#the-chains-share). It stopped writes and finished replies too, and the second cause was still there.
- **Pacing always** harmed twelve small servers. At `--rate 3000` they stayed collapsed with it, and passed without it. Their other threads took the time that serving gave up, probably for more batches of time readings.
- **Keeping execution's usual priority for 20 s after a slow block** (7397911e) was a guess from a run whose chain stood for seconds below its quota. That vanished with the folders in memory and a larger share of the machine. The one comparison was void, since its load ran 77 s late, so the change was taken back.

## Twelve servers

These are runs of `double --cores 0.32 --seconds 14 --rows 100000 --round-trip 50`. The switches are in cce977ef, and "as landed" is that code with the removed mechanisms switched off.

| `--rate` | Build | Answers a second in the last 4 s of the overload | Last second with a p99 over 1 s |
|--:|---|--:|---|
| 4,000 | Before, with LTO | 7,139 | 1 |
| 4,000 | With the three mechanisms above | 6,882 | 4 |
| 4,000 | The same, without saturation by time and without taking the kernel's queue | 5,078 | 11 |
| 4,000 | **As landed** | 7,061; 6,406 | 1; 6 |
| 4,500 | With the three mechanisms; without the early calls | 3,204; 3,618 | 24, the end of the run. No write failed |
| 4,500 | Without the resets too; without the pacing too | 2,108; 3,001 | 24. Writes failed, the peak was too much beforehand, and the load ran 5 to 7 s late |

So the old build also passes at 4,000, and none passes at 4,500, which takes the whole quota. Over 10,000 connections a second were then made and reset, many after waiting in vain. That waste is the next thing to remove.
The two mechanisms of the third row stay. The defences against floods were not switched off, since no run had a flood.
