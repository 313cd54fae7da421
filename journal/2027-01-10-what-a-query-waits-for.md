---
area: overload
summary: Queries waited for time readings that one pause of the port had spaced out; confining a server to its quota's cores lost, and the path through HTTP became only a few percent shorter
---
# What a query waits for

On twelve machines a query spent 38 to 61 ms inside a healthy server at the median, and 163 in a survivor of three faults. Proving takes 0.1 ms. Outside proving, a query also took as much CPU again.

## The wait

**One pause of the port spaced out time readings by 100 ms, for the next 2 s.** The gate pauses a healthy server's port for 18 to 35 ms of each second, so that was often so. The rule came from servers of a third of a core, whose batches are small.
A batch of 48 nonces is now held only while the link is full, or while it proves a stall. In simulation, with 4,000 nonces a second, the longest wait is under 40 ms, where a spaced batch takes over 80.

| The median inside a server, ms; one run each on twelve machines | Healthy | Three faulty |
|---|--:|--:|
| Before | 61 | 163 |
| After, with other changes and with the confinement below | 17 to 37 | 33 to 120 |

The exception for a full link came after that run. A survivor's reading must cross to another site, so 80 ms, half a beat and its threads' waits for a core remain.

Three smaller changes save messages. Their CPU was not measured.

- A neighbour was doubted for 500 rounds after any stamp that took 20 ms, and each of those rounds asked seven peers in place of four. It now takes a lapse in which another site could have answered.
- A server with no spare core gives a crowd the beat of 20 ms among far peers too. That costs 5 ms on average, and 10 at worst.
- Publishers are called every 10 ms in place of 5, since a first reply also needs a reading.

## The quota

With a quota of 4 cores on 8, a burst uses up the period's time, and Linux then stops every thread.

**Confining the server to four idle cores lost.** The commit "Keep a server that its quota freezes on as many cores as that pays for" has it. A lone validator took 7,000 queries and 7,000 rows a second on a quiet machine of 32 cores, whose host disturbed all runs.

| Three runs, side by side | Free | Confined |
|---|---|---|
| Periods in which the quota ran out | 70, 30, 5 | 7, 4, 7 |
| Query p99, ms | 196, 134, 98 | 222, 149, 90 |
| Write p50, ms | 287, 282, 267 | 326, 288, 269 |

On twelve machines the servers shared those cores with the network's own work. Survivors stalled at 3.0 to 3.3 cores in place of 3.5, and blocks took 190 to 280 ms in place of 150.

**The manual now advises a period of 20 ms,** and `scripts/capped` uses it in place of 50. Four spinning threads with a quota of 2 cores got 1.94 with 50 ms, 1.96 with 20, and 1.88 and 1.89 with 10. A sleep of 1 ms beside them took 6.2, 3.0, 3.2 and 2.5 ms at p99.
Those were single runs of 2 s on a crowded machine, and no server has been measured with that period.

## The short path

**The aim was a third off the time outside proving, and it was missed.** Eight lone validators ran side by side on the quiet machine, from one build with switches in the profile `daily`. Each had 1M rows, and 3,500 queries a second from lean visitors with TLS. Nothing failed, and no compared answer was wrong.

| Switched on | µs a query | Verdict |
|---|---|---|
| Nothing | 258, 250, 228 | |
| No queueing while a thread's rounds take under 10 ms | 262, 257, 235 | Undone. Probably the queue's order keeps like work together |
| Charging a socket at once, with no timer or third wake-up | 256, 251, 228 | Undone |
| Encrypting in the thread's buffers | 258, 245, 219 | **Kept** |
| Gathering new connections for 8 ms | 256, 249, 218 | **Kept.** A crowd's new connection waits about 4 ms longer |
| The first three | 258, 250, 236 | |
| All four | 254, 249, 217 | |
| Those, and waking every 4 ms in place of 2 | 249, 242, 217 | Not taken, since every step of a visit would wait longer |

Both gains are near the noise. The commit "Undo the short cuts past the fair queue and the look at a socket" removes the first two.
Moving the program's code to huge pages saved 3.1 and 3.7% in two pairs on a crowded machine. It was not built, since it took 72 MB and would need `unsafe`. A longer purge delay of the allocator has nothing to save once the caches are full.

**What stands in the way** is a flat profile. In a validator without writes, the kernel's sockets had about 15% and the cryptography of TLS 11%. Allocation had 7% with proving's, and tokio and futures 6%. Our own HTTP code had 3%, and **all of admission 2%.**
So admission was not rewritten, and it is not smaller than in 0.3.0. A write still asks for two readings of one nonce, but sharing them would save no wake-up.
