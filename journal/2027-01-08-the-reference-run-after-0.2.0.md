---
area: runs
summary: Two more runs pass, with less CPU but longer waits; twice the peak ends by itself, but some writes fail
---

# The reference run after 0.2.0

## The question

Troth 0.2.0 [passed the reference run three times](2027-01-08-the-reference-run.md#the-released-code). Since then, admission, the client's retries, the serving threads, proving and execution have changed, and each change was measured on one machine only.

Does the new code still pass the reference run on separate machines, and with how much processor time to spare? Does a surge to twice the peak end by itself there?

One machine of 32 cores cannot answer this, since the twelve validators alone have 48. The smallest cluster that has answered it had 12 servers and 26 load machines, of 8 cores each.
Founding a network of 45M rows takes 13 GB of disk, so three small machines do that beforehand.

## The answer

**A release build of f40185e2 passed both of its runs, and the surge ended by itself.** Averaged over a phase, the busiest validator had at least 1.2 of its 4 cores to spare.
[Performance](2027-01-10-the-figures-of-earlier-builds.md#twelve-machines-in-three-sites) has the figures. Every proof was verified, and every load machine that took part counts.

- The load machines that were slowest at hashing were left out beforehand: one of 26 for the first run, and two of 37 for the second. No server was replaced. No request began over 124 ms late.
- Troth 0.2.0 founded the networks. The new build made the same first states, in 90 to 124 s.
- **With three dead, the servers took less CPU than 0.2.0, but waits were longer.** The busiest took 2.7 and 2.4 cores, against 2.8 to 3.1. The p99 on an open connection was 205 ms in both runs, against 164 to 168.
  The hosts took up to two of a server's eight cores away for 100 s at a time, which may explain that. The slowest load machine explains only 12 ms of the first run's. We did not run 0.2.0 on these hosts, so neither difference can be put down to the code.
- Ten validators in the first run, and all twelve in the second, warned that they may be killed for lack of memory. That began after about seven minutes, with an excess of 80 to 99 MB. The largest process held 2,344 of its 2,925 MB.

## The surge

There was no time to build a third state. So the second run's load went on for 5 s at the peak, 20 s at twice the peak, and 25 s at the peak again. It was not lean, which is why it had 35 machines.
They kept up: 99% of requests began within about 5 ms, and none lacked a socket. That run's compared answers and its phones' waits include the surge.

| Stage | Queries a second | Rows a second | Failed queries | Failed writes | p99 in ms: open; connecting |
|---|--:|--:|--:|--:|--:|
| Twice the peak, 20 s | 87,511 | 8,034 | 13,696 | 19,522 | 10,215; never |
| The next 10 s | 70,128 | 6,551 | 0 | 3,294 | 2,126; 10,191 |
| The 15 s after those | 52,381 | 5,043 | 0 | 0 | 161; 292 |

The p99 of the headers' age stayed at about 3 s or less. Each validator held up to about 17,000 connections, and paused its port for 5 to 8 s. The query p99 was under 1 s from 10 s after the load fell, and within its targets from 12 s.

**A tenth of the surge's writes failed,** where `scripts/overload double` allows none. The first of them was refused by two servers' ports, and by a third with 429 for its member's backlog. We did not examine the others.

## What to try next

1. Run 0.2.0 and this build in turn on the same hosts, to see whether the longer waits come from the code.
2. Double only the queries, to see whether writes at the usual peak keep their share.
