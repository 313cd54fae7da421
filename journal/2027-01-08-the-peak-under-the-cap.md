---
area: storage
summary: A leaked state, parked patches and the answer to an excess slowed a capped server, and its crowns leave the tails too little
---

# The peak under the cap on memory

[The reference run](2027-01-08-the-reference-run.md) collapsed under its cap of 2,925 MB. We found four causes. Three were faults, and are fixed. The fourth is that the tails' share is too small for nine indexes.

## The set-up

One validator held 45M rows with random ids, on four cores and a real disk. Its cap was 2,648 MB, which leaves it the same 2,069 MB to divide as one of twelve.
A lean load on four other cores offered 5,556 queries and 5,000 rows a second over TLS. A lone validator also receives every write itself, which took 13% of its CPU.

**Each figure is from one run, on a machine whose disk and processor were shared with builds.** Later runs went on from the store of the one before, and had shorter visits, so they are not a fair comparison of speed.
Only the first compared answers with a plain database, and none of 770 was wrong.

| Run | Result | Save, s | Read; written, MB/s | Process, MB |
|---|---|--:|--:|--:|
| 1. Before, at 150 s | holds | 0.12 | 54; 11 | 1,748 |
| at 190 s | holds | 0.33 | 68; 26 | 1,816 |
| at 230 s | collapses 10 s later, for good | 0.46 | 75; 37 | 1,846 |
| 2. New order of eviction, long writes, and no answer to an excess; at 250 s | holds on 3.0 cores | 0.32 | 108; 54 | 2,147 |
| 3. Also without the leak, and with the old answer to an excess; at 20 s | collapses; builds had slowed the log's syncs from 1 ms to 37 | 0.90 | 70; 48 | 1,649, later 1,786 |
| 4. Also with images read once kept out of the system's cache; at 40 s | collapses at 60 s on that disk, and recovers at 130 s | 0.54 | 82; 64 | 1,633, later 1,802 |
| 5. All the fixes, and [a loan](#a-loan-from-the-reserve) of 384 MB under a cap of 2,925; at 140 s | holds on 3.4 cores, and collapses at 160 s | 0.20 | 61; 20 | 2,102, later 2,211 |

**So no run has shown that one server carries the peak for good.** In run 5 neither the saves nor the disk's traffic grew before the collapse. We think that it ran out of processor time, since
the machine's load was over 70 and a block took 200 ms to execute, against 110 to 130 in the first minutes of run 2. Separate machines must settle that.
None of these builds refused newcomers when the table of connections was full, which may be why their collapses lasted.

## The causes

1. **A validator held the state that it started from for the whole epoch.** All that later blocks replaced stayed in memory and on the disk. The allocator's statistics showed the crowns' size classes doubling.
   This came with epochs, so of the four runs on separate machines only the last had it.
2. **Patches left memory as soon as tails did.** Each freed a few hundred bytes for a read and a write of 20 KB, one after another inside the save. In the collapse that was 36% of a save's CPU.
3. **The answer to an excess of memory made things worse for good.** The allocator gave back every free at once, and page faults rose from 200 to 30,000 a second. The process did not shrink, so tails would have been spilled until hardly any were left.
4. **The crowns take 410 to 450 MB of a share of 690.** The tails that random writes use take about 600 MB, and got 240. Two in three writes to the primary key and to the index by party met a spilled tail.
   Each such tail was written to the journal, copied by the cleaner and spilled again, so the journal took 28 MB a save. With 570 MB of tails it took 3 MB.

## A loan from the reserve

The reserve for validators is 384 MB among twelve, and is nearly always idle. Lending it to the tails cut the writes from 64 to 20 MB a second, and a save from 0.54 to 0.20 s (runs 4 and 5).
But the worst blocks and the full queues of three faulty validators would then not fit at the same moment, and evicted tails go back to the system too slowly to make room.

On twelve machines the reference run failed without that loan, and held with it, at 530 MB of tails in a process of 2,170 MB. So we replaced it by [one that can be recalled](../docs/storage.md#the-loan).
The first is the commit "Lend the reserve for validators to the tails".

- **Only the reserve for blocks is lent,** since nothing warns of a flood. That gives 270 MB, and leaves the tails about 510 (*computed*). We had aimed for 300, but the rest is for blocks that wait or are being checked.
- **A heavy block pauses, and is not abandoned.** No error passes through execution, so none can reach a receipt.
- **A block's work cannot tell heavy from light.** One of 6,800 ordinary writes does all the work that a block may. So execution counts decoded bytes, each transaction's work, and new crown nodes.
- **A recall saves the last saved state again.** A newer one may have no certificate until this very block has been executed.

One validator with 18M rows under a cap of 1,800 MB was offered 5,000 rows a second for 175 s on a busy machine. It fell behind in the first minute, caught up in blocks of up to 6,800 writes, and never recalled the loan.
One wide `UPDATE` then did. None of 911 answers was wrong.

A new process then opened that store, with 232 MB of tails, and executed a heavy block. Each figure is from one run.

| Tails evicted, MB | Pause, s | Given back in whole huge pages, MB | With huge pages split, MB |
|--:|--:|--:|--:|
| 133 | 0.8 to 0.9 | 0 | 72 |
| 219 | 4.2 to 4.8 | 84 | 154 |

So a recall splits huge pages, and goes by the size of the process and not by what it has evicted. A server of the reference run can owe 110 to 190 MB, and has about 480 MB of tails to evict (*computed*).
A process that has run for days may give back less, and parking many patches would make the pause far longer. Neither was measured.

## The roofline

Queries by donor and by id read about 1,600 images a second from 6 GB, and folds and updates about 1,100. No cache under this cap holds those, so whole images cost about 50 MB a second (*computed*). Run 1 read that much before it spilled busy tails.
Reading an image and expanding its base took 12% of the server's CPU. Images that are compressed in parts could save perhaps half of that, and were not built.

## Which indexes cost most

These are the reads that execution made each second in run 4.

| Index | Images | Spilled tails |
|---|--:|--:|
| The primary key | 466 | 3,362 |
| `entries_by_party` | 277 | 3,117 |
| `entries_audit` | 282 | 650 |
| `entries_by_day` | 147 | 569 |
| `payments_by_fund` | 44 | 478 |
| Each of the other four | 40 to 44 | 89 to 124 |

Of the six indexes for audits, `entries_by_day` costs most. It holds every row, so its crown takes about 90 MB from the tails, against 14 for each of the others (*computed*). `payments_by_fund` comes next.

## Wrong guesses

- That spilling a tail was what slowed the saves. Cold tails had been spilled from the start, and cheaply.
- That the growth of the process was the allocator's waste. About 350 MB of it was the leak.

## What is left

- Patches now stay in memory much longer, and could take about 190 MB after some hours (*computed*). Spilling a patch with its tail would end that, and needs a new kind of record.
- The crowns of past months stay in memory, since corrections touch each of their pages about twice a minute. They grow at the tails' expense.
- Neither the admission to the system's cache nor spilling a cold tail again at once was measured by itself.
