---
area: overload
summary: One gate follows a server's longest queue, and leaders keep blocks small beside a needed laggard; short faults no longer collapse the model, but a lasting shortage still does
replaces: 2027-01-08-retries-by-a-rota.md
---
# One gate

## The problem

Three faulty validators at the peak filled every link with retries, and the links stayed full when the three were back. A server refused by its processor's queue, and could not see its link's.
It had three throttles besides: one after a start, one for late retries that clients marked, and one for a full link that went by its peers' lateness and dropped attempts silently. A browser repeats a dropped attempt 18 times.
A prototype had shown that one gate and [patient clients](2027-01-10-one-schedule-and-one-budget.md) cure two short reproductions. On twelve machines it fell to half and did not recover.

## The design

The gate pauses the port for a share of every 200 ms, by the longest of four queues: the link, handshakes, execution and the disk. The three throttles and the marks are gone.

**A pause that lets handshakes end.** The old pause shut the listening socket, which also reset the handshakes under way. With openings of 18 ms, no caller 80 ms away could get in, which may be why publishers lost their leases on the machines, and why the prototype's gate stuck.
A socket that is bound to a device on which nothing arrives matches no new attempt, so the kernel resets those, but it goes on listening. An unprivileged process may bind once and never unbind, so each opening is a new socket on the same port.
We looked for a way to admit peers and publishers by address during a pause. There is none without privileges: once any socket listens, the others' attempts can only be dropped. So they dial again within 50 ms and keep their connections.

**The link's queue** is the excess of the fourth quickest recent handshake over its usual value. The prototype took the median, which a burst of far visitors would move. The quickest alone was blinded by one publisher that passed the queue.

**The pace.** Beside a laggard that the quorum needs, blocks grew until every header was over 10 s old. Clients then refused all answers with room on the links, and the backlog made its late round. The gate and the clients together passed 5 runs of 11 there, so we took the prototype's limit on blocks after all.
It begins only at a wait of 2 s, so that a healthy network never meets it. The prototype's ended by time alone, and in a test of ours full blocks then came back every few seconds. It now lasts while it holds a block back.

## The runs

Each row is one run of [the model](../crates/troth/tests/collapse/model.py), of a `daily` build. Compilers and tests shared the cores, and the model sets its quotas from the healthy load, so one setting gave shortages that differ by a fifth. Only large differences count.
"After" is the share of the offered queries that were answered from 10 to 20 s after the trigger. No compared answer was wrong in any run. Rows are in the order of the work, and each has the changes above it.

| Scenario | Change | Answers a second in the trigger | After | Failed queries |
|---|---|--:|--:|--:|
| `faults` | Patient clients, and a gate for the link, execution and the disk only | 1,575 | 45% | 5,355 |
| `faults` | The gate also follows handshakes, and none is reset after 80 ms | 1,864 | 103% | 0 |
| `laggard` | The same | 1,040 | 2% | 10,776 |
| `faults --short 0.7` | The same | 1,065 | 9% | 17,120 |
| `faults --short 0.7` | A crowd behind few addresses is no flood; a least share of 2% | 1,345 | 27% | 11,467 |
| `faults --short 0.7` | Slow opening beyond the usual rate (4c610b75, taken out again) | 928 | 11% | 18,476 |
| `laggard` | Late writes stop at f + 1 servers | 1,212 | 20% | 7,853 |
| `machines --short 1.0` | The same | 1,981 | 101% | 0 |
| `laggard`, three runs | The pace | 1,388; 1,365; 1,356 | 101; 104; 104% | 0 |
| `faults`, three runs | Before the pace, with it, and with the review's fixes | 1,881; 1,769; 1,906 | 104; 109; 102% | 0; 2; 0 |
| `laggard` | With the review's fixes, while the host withheld 6 of the 14 cores | 203 | **1%** | 22,024 |
| `surge --surge 2` for 20 s | An early build of the gate | 3,477 | 103% | 0 |
| **`surge --surge 3`** for 20 s | Everything | 2,003 | **0%** | 29,301 |
| **`machines`** (`--short 0.9`) | Everything | 926 | **0%** | 69,871 |

In two of the three runs with the pace, writes fell to 40 and 65 rows a second, and 3,745 and 2,375 failed. In one of those, the slowest 1% of queries were not under a second again before the run ended. In the third run the laggard kept up.
The prototype answered 103% afterwards in `machines --short 1.0`, with 1,868 failed writes, and 0% at `--short 0.8`. So the new scenario fails the prototype, but it fails this design too, and we found no setting that tells them apart.

## What stands in the way

In `machines` the nine are about a tenth short for 150 s. The unserved visitors pile up, and each dials all twelve servers before its timeout. Dials rose from 1,000 to 3,000 a second within a minute, and the links from 59% to 81% busy, while 1,700 to 2,000 queries a second were answered.
The gate then holds each link near 100%, since it acts only on a queue. Two links went to 125% for a few seconds. Consensus shares them in this scenario, and the quorum needed every one of the nine, so the chain stopped. Five seconds later every answer was too old, and the links never emptied.

So a lasting shortage needs fewer dials, which no gate can give. The ways left are to make nine validators enough, and to let a visitor be refused without dialling on the signed word of 2f + 1 validators.
Two smaller leads are open. The gate could leave a link some headroom while the quorum needs its server. And when a shortage of processor time ended, the gate let in three times what the link carries within a second.

## Wrong guesses

- We kept the old reset of a handshake that had waited 80 ms, as the gate for the processor. It costs five packets, and it alone kept `faults` collapsed.
- The defence against floods took publishers and peers for "somebody else who wants in". It then hid a crowd behind 24 addresses from the gate for seven seconds, and reset its connections.
- The usual round trip was learned from a few near peers before any visitor came, so a healthy server held back 88% for 20 s. It is now learned only from a crowd.
- With growth in proportion to the distance from the target, a false delay just under the target held the gate nearly shut for good.
- We meant to cap the model's memory with a control group, but a server needs 1,368 MB. The model drops the store's pages from the kernel's cache instead.

## What it costs

The code for admission is no smaller: 613 lines came and 596 went, and the latter include tests. The defences against floods and the queue's 429 remain beside the gate. An overloaded handshake may wait 2 s where it was reset after 80 ms, and the test of shedding now says so.
The listener's five tests of the throttles went with them. Their outcomes are held by the gate's simulation, but no test in `./check` sees a caller from another machine refused and admitted again, since all use the loopback device. Only the model does.
Nothing here has run on separate machines, or on a quiet one.
