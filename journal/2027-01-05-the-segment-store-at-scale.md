---
area: storage
summary: What each of the store's mechanisms earns; larger sizes, an hour of writes, and the peak on a cluster
---

# The segment store at scale, and what each of its parts earns

[The decision to store tries as segments](2027-01-05-segments-with-tails.md) rested on 45M rows and a few minutes of load. This entry asks whether
it holds at larger sizes, over an hour and on a cluster, and whether each mechanism is worth its code. All figures are *measured* unless marked.

## Each mechanism switched off

Each run had 45M rows on 4 cores, with memory capped at 2,925 MB and 4,167 queries a second beside the writes. The variants ran in turn on one machine,
each going on from the writes of the last, and the unchanged code ran first and last. The switches were temporary and are not kept.

| Switched off | Ids | Effect | Verdict |
|---|---|---|---|
| Tails | random | 1,750 and 3,800 rows a second, from 7,700 and 7,800; reads rise from 3 KB a row to 35 | essential |
| The primary key's Bloom filters | random | 2,200 and 2,500 rows a second; reads rise to 18 KB | essential |
| The same | sequential | none | |
| Patches | sequential | writes rise from 1.8 KB a row to 2.8 or 2.9 | needed for the target of 2.5 KB |
| The same | random | writes rise from 2.7 KB to 4.0 | |
| Reading ahead when a transaction arrives | both | within the noise | **not shown** |
| Reading ahead from the forecast, while a block executes | both | within the noise | **not shown** |
| Both kinds of reading ahead | sequential | on the two steadiest machines, 32,700 and 32,100 rows a second, from 36,000 and 35,700 | about 9% |

Each kind of reading ahead covers for the other. We expected a slow disk to tell them apart, but with the disk limited to 3,000 operations a second
the difference was again within the noise. **We kept reading ahead from the forecast, and deleted the other.** Since
[blocks are ordered first](2027-01-05-order-first.md), no vote waits for the disk, and the executors that matter most are those that lag: the slowest validators, a replay
and a mirror. The last two hear no gossip, and the first would read seconds too early. The forecast also covers every change, and not only a transaction's first four
rows, and it needs no threads of its own. We did not measure again after the deletion.

The noise is large. The same code on the same virtual machine wrote 8,400 rows a second at one time and 35,200 at another. One machine was starved
by its host throughout, and wrote only 2,300 to 4,400 in every variant. Bytes read and written for each row hardly varied, so trust those most.

## 100M rows

These runs had 4 cores of a quiet machine, with memory capped at 6,500 MB, at commit `37268de`. Each began with a cold page cache, and went on from the
writes of the one before. The second run with random ids was disturbed by the host.

| Three runs | Sequential ids | Random ids | Target |
|---|--:|--:|--:|
| Most rows a second | 19,661; 13,246; 19,121 | 8,471; 9,031; 11,531 | 10,000; 7,000 |
| CPU for a row at 5,000 a second, µs | 137; 131; 116 | 220; 195; 150 | |
| Device reads, KB a row | **8.2**; 1.8; 1.8 | **18.9; 3.6**; 3.0 | 3 |
| Device writes, KB a row | 2.2; 1.7; 1.7 | **4.0; 2.6; 2.6** | 2.5 |
| A block of 1,250 at p99, ms | **161; 179**; 120 | **441; 414; 163** | 150 |
| 5,000 rows executed and stored, ms | 207; 198; 204 | **356; 386; 293** | 250 |
| A query's wait at p99, ms | 7; 8; 6 | 19; 57; 7 | |
| A start after the run, s | 2.6; 4.4; 3.7 | 3.5; 4.2; 5.6 | 20 |
| Memory after that start, bytes a row | 12.6; 13.6; 14.7 | 16.3; 17.7; 19.3 | 25 |
| Disk after the load, bytes a row | 153 | 175 | 250 |
| `page`, `free` and `whole` at p99, of their limits | 99.6%, 97%, 98% | 99%, **111%**, **103%** | 100% |

The first run after a bulk load reads far more than later ones. A load leaves every tail on disk, so the first write to each segment must read it.
A server pays the same after a state sync. Memory after a start was still rising in the last run, since more tails were in memory each time.

## 500M rows

Openhand's full size fitted on one disk, so these figures are not extrapolated. They are from 4 cores with memory capped at 32,500 MB, sequential ids and commit
`dd2ce0a`. The second run was disturbed by the host. **No run reached a steady state.** Together they wrote 1.7M rows, so most writes were still the
first to their segment, and reads fell in every lap, from 24 KB a row to 6.5.

| Three runs | | Target at 100M |
|---|--:|--:|
| Rows written, of 5,000 a second offered | 4,957; 4,916; 4,957 | all |
| Most rows a second | 13,790; **5,916; 9,040** | 10,000 |
| CPU for a row at 5,000 a second, µs | 153; 178; 161 | |
| Device reads, KB a row | **18.7; 10.7; 7.8** | 3 |
| Device writes, KB a row | **3.0**; 2.3; 2.2 | 2.5 |
| A block of 1,250 at p99, ms | **171; 317; 215** | 150 |
| A query's wait at p99, ms | 8; 18; 13 | |
| A start after the run, s | 5.8; 7.7; 11.9 | 20 |
| Memory after that start, GB | 4.0; 4.4; 4.7 | 12.5 at this size |
| `page`, `free` and `whole` at p99, of their limits, in the first run | **101%**, 97%, **103%** | 100% |

A start took 3 s after the load, and grew with the writes, since it reads the whole journal. Five times the figures at 100M give 20 to 28 s and 7 to 10 GB
once most tails are in memory (*computed*). The bulk load took 756 s on 32 cores, with 3.7 GB of memory and no more disk than its result of 78 GB.
On 8 cores, 25M rows loaded at 703,000 a second, where the target is 500,000.

## An hour of peak writes

One database of 45M rows took 5,000 rows and 4,167 queries a second on 4 cores, and so grew to 64M. Both runs kept that pace, on one virtual machine that shared its host.
An earlier attempt was lost with its machine after 55 minutes.

The first run was capped at 2,925 MB, which is 65 bytes a row at the start and only 45 at the end. The second had [combs](2027-01-05-tiny-segments-are-stored-as-combs.md),
and 4,130 MB, which is 65 bytes a row at the end.

| Minute | Cap, MB | 2 | 16 | 30 | 44 | 60 |
|---|--:|--:|--:|--:|--:|--:|
| A query's wait at p99, ms | 2,925 | 10 | 7 | 7 | 19 | **485** |
| | 4,130 | 7 | 14 | 9 | 9 | 7 |
| A block at p99, ms | 2,925 | 205 | 148 | 168 | **365** | **378** |
| | 4,130 | 157 | 285 | 233 | 239 | 190 |
| CPU for a row, µs | 2,925 | 142 | 126 | 140 | 173 | 177 |
| | 4,130 | 120 | 135 | 136 | 127 | 121 |
| Device reads; writes, KB a row | 2,925 | 1.9; 1.7 | 1.9; 1.9 | 1.9; 2.0 | **3.2; 2.7** | **3.8; 3.0** |
| | 4,130 | 1.5; 1.7 | 1.4; 1.9 | 1.5; 2.0 | 1.5; 1.7 | 1.5; 1.7 |
| Resident memory, MB | 2,925 | 1,460 | 1,770 | 1,945 | 2,153 | 2,167 |
| | 4,130 | 1,618 | 1,872 | 2,127 | 2,312 | **2,485** |
| Disk, GB, with history and receipts | 4,130 | 7.7 | 9.3 | 10.9 | 12.3 | 14.2 |

**Neither run is flat in everything.** A loaded database starts with its tails parked, and they fill their third of the memory at about 50 bytes for each new row.

- With room for them, waits, CPU and the disk's traffic do not drift, but memory was still rising after the hour: from 35 to 39 bytes a row.
- Without room, memory levels off from minute 40, as the budget says it must. Parking then begins, and the server gets slower: reads double, and blocks take twice as long.
  The query p99 was 15 to 67 ms in those laps, apart from the one of 485.
- Each new row takes about 370 bytes of disk with its receipt, throughout. The average over all rows rises from 168 to 224 only because the loaded rows have no receipts.

## The peak on a cluster

Twelve machines of 4 cores in three sites 80 ms apart held 45M rows, with each server capped at 2,925 MB. Eight more, 50 ms away, made the load.
This is one run of commit `5115800`, with no run of the old store beside it. **The cheaper writes alone do not carry the peak.**

| Offered: queries; rows | Servers | Seconds | Answered a second | Query p50; p99, ms | Rows a second | Requests that failed |
|---|--:|--:|--:|--:|--:|--:|
| 50,000; 5,000, from a cold start | 12 | 30 | 40,630 | 148; failed | 3,702 | 20% |
| The same | 12 | 60 | 48,725 | 80; failed | 5,071 | 2.4% |
| The same, just after 3 were killed | 9 | 10 | 42,876 | 160; failed | 4,018 | 13% |
| The same | 9 | 80 | 31,607 | 1,686; failed | 3,423 | 35% |
| 5,000; 5,000, while the 3 return | 9 to 11 | 60 | 5,834 | 54; 2,171 | 5,219 | 0.8% |
| The same | 11 to 12 | 300 | 4,997 | 53; 134 | 5,002 | none |

None of the 856 answers that were compared with a plain database was wrong. The load generators reached their own limit in most stages, and
671,000 of the 2.04M failures are requests that they never sent. We did not profile this run.

- **No server ran out of memory.** The largest held 1,862 MiB.
- **A server that returned after 90 s** with its disk was answering 13 s later.
- **A server that returned with an empty disk** installed 46.5M rows in 155 s, and was answering after 208 s, while 5,000 rows a second were written. The target was 300 s.
