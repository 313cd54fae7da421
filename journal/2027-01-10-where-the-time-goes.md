---
area: runs
summary: With real visitors, history and views the peak misses its waits on separate machines, and in both runs three faults collapse it by filling the links
---
# Where the time goes

## The question

Real visitors, publishers, views and packed images had each been measured on one machine only. Do twelve servers of 4 cores still carry the peak over a ledger with
its history, also beside three faulty ones? Where does their time go, and what gives way first above the peak?

One machine of 32 cores cannot answer that, since the validators alone have 48 and the load needs about 160.

## The run

It was `scripts/reference-run` with `ROWS=45000000 HISTORY=1 PHASE_SECONDS=150 TUNE_TCP=0`, on a release build of 1ccc03bd. **That is less than the full size** of 500M rows, and than the 64M of the
reference run, because a machine had 24 GB of disk. Twelve virtual machines of 8 cores each held a server to 4 cores and 2,925 MB, in three sites 80 ms apart. The load came from 23 more, 50 ms away, after the three slowest of 26 were left out.

The machines were AMD EPYC on crowded hosts, which withheld up to 3.4 of their 8 cores. Their network runs through tunnels that carried about 140,000 packets a second for a machine, with an MTU of 60,000. It is one run.
None of the 424 answers that were compared with a plain database was wrong.

## The table

**How long it took.** The limit is the network's round trips of 50 ms: one on an open connection, and three for TCP, TLS and the query. With a server of each site down, a time reading adds 80.

| ms | The limit | Typical | Slowest 1% | Target for that | Failed |
|---|--:|--:|--:|--:|--:|
| Healthy, open connection | 50 | about 100 | **340** | 100 | 0 |
| Healthy, new connection | 150 | about 260 | **664** | 210 | 0 |
| Healthy, a write: four crossings of 80 ms, and half of a block's 250 | about 500 | about 940 | **1,991** | 1,000 | **8** |
| One killed, one paused, one lying: all queries | 130 and 230 | **5,595** | **never** | 165 and 275 | **851,343,** with writes |
| Those three back | 50 and 150 | **14,148** | **never** | 100 and 210 | **710,328** |

**The phases, on each server in the healthy peak.** These are from `scripts/time-spent`. The columns say what half of the machines stayed within, what 90% did, and the last.

| ms | Half | 90% | The last |
|---|--:|--:|--:|
| A query inside the server, with its time reading: typical; slowest 1% | 38; 185 | 54; 381 | 57; 388 |
| Executing a block, which comes every 250 | 181; 487 | 233; 759 | 275; 936 |
| Syncing the log | 1.3; 20 | 3.0; 49 | 4.7; 100 |
| Saving the state, for which nothing waits | 80; 408 | 118; 608 | 162; 970 |
| A write inside the server | 784; 2,404 | 818; 2,465 | 891; 4,415 |

**What the machines did.** A server has 4 cores. The limit is 0.5 for 4,167 queries at the roofline's 120 µs, and 0.13 for 5,000 rows at 26 µs of hashes and a signature.

| Each second | Writes alone: half | The peak: half | 90% | The last | Collapsed: half |
|---|--:|--:|--:|--:|--:|
| Cores computing | 1.35 | **3.20** | 3.62 | 3.70 | 1.65 |
| of those, serving clients | 0.15 | 1.73 | 1.88 | 1.93 | 0.79 |
| of those, executing and hashing | 0.76 | 0.84 | 1.20 | 1.39 | 0.28 |
| of those, consensus, gossip and saves | 0.40 | 0.63 | 0.76 | 0.82 | 0.42 |
| of all those, in the kernel | 0.21 | 0.65 | 0.72 | 0.72 | 0.46 |
| Threads that wait for a core, summed over those three | 0.10 | 1.5 | 2.7 | 3.1 | 0.8 |
| Cores that the host withheld from the machine | 0.97 | 0.72 | 1.99 | 3.40 | 0.57 |
| Share of the time in which a thread waits for the disk | 1% | 1% | 4% | 7% | 1% |
| MB read from the disk; written | 12; 14 | 39; 23 | 41; 24 | 41; 26 | 11; 10 |
| MB sent | 3.6 | 52 | 64 | 66 | 8 |
| Connections accepted, where visitors need 833 | 5 | **1,485** | 1,621 | 1,658 | 1,990, and up to 6,455 |

**Why the last were last.** Server 10 was last in nearly every row, and its host withheld the most. It lagged, refused 369 queries a second, and so stood in the hint.
The disks and the amount of work were the same everywhere.

## What it shows

- **Healthy servers are busy, at five times the limit.** An earlier run took 2.0 to 2.4 cores, but on other hosts and with no history, views, packing or real visitors. The profile is flat. Of a server's time, serving has
  11% in the kernel, 7.5% in proving, 6% in HTTP and its tasks, 4.9% in decoding packed images, 4.5% in TLS, 4.3% in allocation and 3.6% in hashing. The cache held 155 MB and missed twice for each query.
- **The crowd makes slowness worse.** A fifth of the queries hedged, which nearly doubled the handshakes. Each write made two calls, since a health check comes first.
- **The collapse is of the links, and not of the processor.** Within 2 s of the faults, the visitors' new connections rose from 20,000 to 56,000 a second, where they need 10,000. A query then took 11 calls, and later 19.
  The tunnels were full of handshakes while the median server used 1.65 cores. The chain kept its pace. The load ran out of sockets after 30 s, which held the crowd back, and still it did not end.
- The surge that was to follow shows nothing, since the collapse lasted through it.

My guess beforehand was that views and packing would leave nine servers short of cores. They may, but the links gave way first.

## The bulk load's room

A load of 500M rows with ordered ids should take 54 GB, but its sorted runs filled a disk of 80 GB, since they were in LZ4 while the result is packed.
The runs now use the columns of packed images. For 45M rows with history they took 12.3 GB, and the result 15.9. The cost in time has not been measured beside the old code.

## The second run

Clients have since been changed so that [a crowd makes fewer calls](2027-01-10-a-crowd-that-feeds-itself.md), but that was measured in a model whose servers never slow down.
Does it end the collapse on the same ledger and the same kind of machines?

**It does not.** The build also had the faster decoder, memos, hints by datagram and a rota for late retries. The hosts were worse: they withheld about 2.5 cores from five of the twelve servers, and two of those lagged before any fault.
So the two runs do not show what the changes gain. The load came from 25 machines. I fetched their records too early, and ten were incomplete, so **no answer of this run was compared with a plain database.**
The rates and failures below are from the logs of all 25, and the rest is from the 15 whole records.

| | Healthy | Three faulty | Those back |
|---|--:|--:|--:|
| Queries a second, of 50,000 | 49,400 | **13,100** | **7,100** |
| Typical wait, ms | 156 | 2,640 | 13,058 |
| Slowest 1%: open; connecting | **720; 10,478** | never | never |
| Failed requests | **about 38,000** | **about 720,000** | **about 725,000** |
| Calls for a query, against the first run's | 1.38, against 1.23 | 6.2, against 11.5 | 10.5, against 18.9 |
| Calls for a write, against the first run's | 2.6, against 2.0 | **7.8, against 2.2** | 5.3, against 1.0 |
| Cores of the median server | 3.51 | 1.78 | |
| Its connections accepted a second | 1,903 | 738 | |

The first run's writes mostly found no socket once it had collapsed, and made about six calls each before that.

## What stands in the way

1. **Nine of these servers cannot carry the peak.** Twelve took 3.2 and 3.5 cores each, and their tunnels took 50 to 90% of the one core that they can use. So three faults are an overload here, whatever the clients do.
   A query costs these hosts about 420 µs, and [its profile is flat](2027-01-10-where-a-querys-time-goes.md).
2. **An overload answers a quarter of the load, where it should answer the capacity.** Refused and unanswered queries still make 6 to 10 calls, each with a new connection, and that fills the links. Fewer calls at the start did not change the end.
   A run at 30,000 queries a second would tell whether three faults alone start it.
3. **Copies of held writes have become an amplifier.** A write is copied after 0.7 s, but here a typical one takes 0.75 s or more. With no queries at all, 36% of the writes hedged, against 0.4% in the first run.
   That delay should follow the receipts' real pace.
