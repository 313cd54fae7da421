---
area: overload
summary: A mirror's readings pass the queue and a cache gets more time while servers are slow; where an appeal's 117 µs go; each mechanism of admission switched off
---

# A late cache and its crowd

The commit "Try a switch for each mechanism of admission" has the switches, most of the script that ran them, and the two designs that lost. All runs are of the `daily` build.
"Quiet" means 32 cores of an AMD EPYC with nothing else on them. "Crowded" means four cores of a machine whose load average was between 100 and 300.

## Why a mirror evicted nginx's connections

After a delay nginx opens thousands of connections. The mirror accepts them while they are silent, and they then all speak. They moved into a pool for those that wait for their first turn, and evicted each other from it while the table had room.
The earlier run's 1,593 open connections were that pool's 1,580 places. **The pool is deleted.** A connection beyond the limit for pending ones now keeps the place that it got in the table.
`a_burst_of_connections_that_all_speak_at_once` fails with the pool. No run below evicted a connection, but a saturated mirror still resets some hundreds after a pause.

## AP1

The earlier runs overloaded the machine, and not the validators. `scripts/appeal --validator-cores 1` confines those, so that a few thousand queries a second are too many for them. The first such run was void, since the load ran out of sockets.

The loop is this. A cache's readings come from the validators. If those are overloaded, the readings are late, and so the crowd goes on turning to the validators. Two changes cut it.

- **Readings pass the queue.** A mirror makes 100 calls a second, which is more than an address's share of an overloaded thread, so they waited behind the crowd. Up to 500 a second for each thread now take no turn. A flood can use those up, and the mirror then waits as it did before.
- **A cache gets more time while a publisher reports slow servers,** and at an overload each query begins there even after a failure. The client's own timings would not do, since a hostile cache could teach it to wait, and a new visitor has none.

These crowded runs offered 2,250 or 3,000 queries a second, and paused nginx for 4 or 10 s. Each was judged 15 to 20 s after the pause. A run that had collapsed answered about half of the queries, with under 40% hits.

| Switched on | Runs | Collapsed | Failed requests in each run | Worst p99 of the others |
|---|--:|--:|---|--:|
| Neither | 3 | 2 | 180, 0, 1 | 56 ms |
| Readings pass the queue | 4 | 1 | 0, 12, 0, 1 | 667 ms |
| Both | 3 | 0 | 0, 0, 0 | 3.7 s, while the load ran 1.6 s late |
| Both, and a copy that lags is accepted in an overload | 2 | 0 | 0, 0 | 250 ms |

On the quiet machine, at 6,000 a second with a pause of 4 s, all four recovered and nothing failed. So the evidence is a few noisy runs. Accepting a copy that lags showed no gain, and was dropped.
With no pause, at 6,000 a second on four quiet cores, one of three runs with neither change collapsed, and none of three with all.

## Where the 117 µs go

This is one quiet run of `scripts/appeal` with its defaults. It answered 36,267 queries a second, of which 92% were hits. Each figure is what those threads used beyond their time for the writes alone.

| Threads | µs for a query | What it is |
|---|--:|---|
| The mirror's `http` | 49.0 | It was 47 to 49 µs at 6,000 a second too, so all of it grows with the queries. |
| The validators' `http` | 26.5 | The 3% of queries that are private, most with a handshake. |
| The validators' `tokio-rt-worker` | 18.8 | Stamps for batches, and consensus on a busier machine. |
| The validators' `hasher` and `background` | 12.8 | They do nothing for queries. The same writes cost more on a busy machine, or later in the run. |
| The publisher | 4.2 | A signature for each batch. |
| The mirror's other threads | 4.3 | Batches of nonces, and executing. |

**So about 76 µs grow with the queries, and 35 µs cannot be reached** while private queries alone take 27. Nor can 100,000 a second on 32 cores, since the load takes 383 µs and nginx 122.

A `perf` record of an earlier build's `http` threads at a mirror, on the crowded machine, gave 13 µs to the kernel, 8 to allocating and copying, 11 to tokio, its timers and polling, 5 to proofs and 4 to signatures. No function of ours had over 1%.
A connection is used once in 30 ms or more, so all its state is probably cold at each of its polls.

**The wrong guess** was that a reading's turn and its two timers were a fifth of that. Without both, those threads took 46.5, 47.4 and 48.8 µs, against 48.5 and 49.6. These ran side by side on the quiet machine, and the third run of the old code collapsed.
That is within the noise, so the single timer was dropped. To cost a few µs, a reading must not be an HTTP request of its own at the mirror. Something at the cache would have to batch the nonces, which nginx cannot do without a module.

## Each mechanism switched off

The tests are those of `transport::admission` and `transport::connections`. The loads are single runs of `scripts/overload double --validators 4 --cores 0.25 --seconds 10`, at 1,145 queries a second on the quiet machine and 1,400 on the crowded one.
Each of their cells has the failed requests, and the last second after the overload with a p99 over 1 s. A value of 20 is the end of the run.

| Switched off | Tests that fail | Quiet | Crowded | Verdict |
|---|---|---|---|---|
| Nothing | | 0; 1, twice | 159; 12. 4,092; 20. 176; 11 | |
| The pool of connections that wait | None, and the burst passes | | | **Deleted** |
| The pause | 2 | 0; 0 | 967; 16 | Kept |
| The reset after 80 ms | 2 | 0; 0 | 0; 1 | Kept, but see below |
| The 429 after 2 s | 2, and PR1's passes | 0; 1 | 25; 8 | Kept, but see below |
| Places that adapt | 1 hangs | 4; 8 | 17,834; 20 | Kept |
| Newest first | 5 | | 13,449; 20 | Kept |
| The mark on retries | 1, and 1 hangs | 0; 4 | 22; 6 | Kept |
| Spacing out readings | None | 0; 6 | | Kept |
| A full table's refusals | 4 | | 776; 16 | Kept |
| Frequent addresses; flooders; the search for bystanders | 1; 4; 1 hangs | | 0; 0, for all three | Kept. The threat model promises them, and this crowd has one address, so it looks like a flood |
| The throttle after a start | 1 | | See below | Kept |
| The throttle for a full link | 2, and 1 hangs | | | Kept. No narrow link was run |

A second quiet batch of eight never overloaded its servers, and shows nothing. With twelve validators, `kill` at 1,800 a second had long waits until second 43 and 47 of the run with the throttle after a start, and until 48 and 50 without it.

**No further mechanism was deleted, and the code grew by about 55 lines.** The runs with nothing switched off differ from each other more than most rows do, so they cannot show that a mechanism is useless.
The reset is the best candidate. It was never worse without it, in these two runs or in [the earlier one](2027-01-08-pause-the-port.md), and the places that adapt would go with it. But it also bounds how long a flood's connections wait, and no run here had twelve servers or a real flood. The 429 is the next.

`a_flood_from_one_address_waits_behind_hundreds` failed in 1 of 36 runs on a starved core, both with the old pool and without it. We guessed that the thread then counts as saturated, and later found [another cause](2027-01-10-tests-that-raced-the-clock.md).
