---
area: testing
summary: Rows with real versions, the write path's cost for each row, and a run that is never lost; the figures of the store of pages
---

# An honest write benchmark

**The problem.** Writes are what breaks the peak, and the store is about to be replaced to make them cheaper. An independent review found
that `troth measure` could not judge that change. Its loaded rows all had version 0, which makes replies smaller and would spare a store that
treats new rows differently. Its ids were always sequential. It reported the whole process's CPU, with the verifier's and the signer's mixed in,
and it never found the most rows a second. `troth bench` could also exit with "Too many open files", and lose the run that mattered most.

## What was decided
| Question | Choice | Why not otherwise |
|---|---|---|
| How do loaded rows get versions? | The bulk load takes a version with each row, as if blocks of 1,250 had written them, and the state starts at the newest one's height | Executing 45M writes takes over two hours (*computed*). State sync's way of loading needs the root beforehand, and checks no rule |
| What is the write path's CPU? | The process's, less that of the threads that stand in for clients. Device reads are divided in the same way | Adding up the store's own threads needs to know the store, and would miss a compactor or a thread that frees memory |
| What is a byte written? | Both the process's count and the device's | Linux charges a process for a whole cached page, which can be far larger than the block that it changed. On the old store the two agree within 2% |
| How large is a block? | Always a quarter of a second's rows, and 1,250 when flat out | The old soak let a late block take up to 5,000 rows, so its block times were of no fixed size |
| Are transactions signed? | No | Execution checks no signature, and signing would take cores from the store |
| How is a load reused? | A run counts the receipts, and goes on from the next write | A copy for each run doubles the disk. A count kept in a file would be wrong after a kill |
| Which months do the reply sizes ask about? | The loaded ones | See the first wrong guess below |

The wrapper that weighed history and receipts is gone, because it had to know the store's keys. Disk is now reported after the load, which is tables and
indexes alone, and after each lap, which is everything.

**A cluster still starts from rows without versions.** Its first header is at height 0 by definition, and rows from later heights would be missing from
queries about the past and would look like conflicts. Starting higher needs a made-up certificate, a block log that begins there, and a table of old headers.
That was judged too much code for a benchmark, so `troth bench` understates reply sizes, and `troth measure` is the judge of them.

## The old store
All *measured*, on commit `a1a0b63` with only the benchmark changed. Each figure is one run on its own virtual machine of 4 cores (AMD EPYC), with its own seed, at 45M rows
with memory capped at 2,925 MB, beside 4,167 verified queries a second. **The machines differ, by up to 1.5 times in CPU a row and 2.6 in the most rows a second,** so two stores must be compared on the same one.

```sh
troth measure --rows 45000000 --ids sequential --load-into DIR
scripts/capped 2925 DIR taskset -c 0-3 troth measure --from DIR --updates 2 --lap 30 --warm-up 1 --paced 3 --flat-out 2
```

| | Sequential ids | Random ids | Half updates | Target |
|---|--:|--:|--:|--:|
| **Offered 5,000 rows a second, for 90 s:** written | 4,972; 4,986; 4,250 | 3,472; 1,390; 2,569 | 1,250; 2,194; 2,194 | all |
| CPU, µs a row | 318; 256; 337 | 531; 788; 589 | 873; 720; 739 | 40% of these |
| Device reads, KB a row | 7.0; 7.9; 7.4 | 33; 25; 26 | 28; 40; 39 | 3 |
| Device writes, KB a row | 6.8; 8.7; 7.3 | 24; 16; 18 | 17; 27; 26 | 2.5 |
| A block of 1,250: p50, ms | 220; 92; 256 | 272; 712; 415 | 931; 489; 509 | |
| The same at p99 | 464; 286; 540 | 603; 1,046; 817 | 1,734; 1,224; 999 | 150 |
| A query's wait at p99, ms | 21; 10; 28 | 20; 97; 25 | 84; 26; 24 | |
| **Flat out, for the next 60 s:** rows a second | 4,563; 7,604; 3,979 | 3,000; 1,313; 3,146 | 896; 2,187; 2,333 | 10,000; 7,000 if random |
| CPU, µs a row | 367; 257; 366 | 599; 823; 578 | 1,096; 832; 806 | |
| Device reads, KB a row | 10; 9.5; 9.3 | 42; 28; 33 | 43; 59; 58 | |
| Device writes, KB a row | 11; 9.9; 11 | 31; 19; 24 | 29; 47; 45 | |
| 5,000 rows executed and stored, p50 ms | 567; 480; 542 | 846; 1,172; 1,105 | 1,738; 1,443; 1,270 | 250 at 100M |
| Resident memory at the end, MB | 1,175 to 1,209 | 1,159 to 1,200 | 1,225 to 1,248 | |
| Disk after the load, bytes a row | 146 | 170 | 146 | 250 |
| The same at the end, with history and receipts | 170; 192; 195 | 233; 225; 210 | 176; 202; 195 | |
| Bulk load on 4 cores, thousand rows a second | 272; 298; 309 | 355; 226; 361 | 273; 373; 333 | 500 on 8 |

A start took under 0.1 s, and a load at most 906 MB of memory. The review's own harness had found 289 to 343 µs, 10 to 15 KB written and 4,300 to 5,800 rows
a second at 28M rows, and 615 to 774 µs with random ids, which agrees. [The entry on summaries](2027-01-05-summarise-charity-category-and-amount.md) has the reply sizes.

**These runs flatter the old store.** Its reads and writes for each row were still rising when they ended, which is why flat out can be slower than paced.

## Wrong guesses
- **That reply sizes could be measured after the writes.** A run soon crosses into a new month, and half of all questions are about the month being written. The median `whole`
  came out at 6 to 10 KB where full months give about 30. The queries beside the writes still follow the calendar, so they too get cheaper after 300,000 writes.
- **That every query could be answered.** At 8M rows some audit questions pass the client's 256 MiB, and the first version panicked and lost the run. It now reports the refusal.
- **That `troth bench` died in its load.** The load already counted calls that found no socket. It was a throttled phone's process that could not be started, and that error
  ended the whole command. With a limit of 300 files the old binary exited after 6 s without a report.

## A run of `troth bench` is never lost
Whatever needs a file is now opened before the load starts: the phones' links and folders, and the connections that read the servers' status. After that, only an interrupt loses the run.
A phone that cannot be started and a call that waits for a socket are counted as limits of the load. A flood or a hot fund that cannot be checked afterwards, and a run that cannot be saved,
fail the command only after the report. Requests that the machine cannot even refuse in time are begun late, where they used to pile up in memory. A test runs it with 100 files.

## Not measured
The kernel's own threads, such as those that write pages back, are in no figure for CPU. The load holds no receipts, old headers or history. Nothing here ran at 100M rows, or for over four minutes.
