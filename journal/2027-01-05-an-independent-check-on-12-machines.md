---
area: runs
summary: Kills and power losses aimed inside the new store's saves; the checker gains a limit on staleness
---

# An independent check on 12 machines: kills and power losses inside saves

## The problem

The [new store](../docs/storage.md) has a file and a journal of its own, and until now only a simulated disk had interrupted its saves.
Timers, paging, connections and receipts changed on the same day. So a reviewer who wrote none of that code held real servers to
[the five promises](../docs/guarantees.md), and to these claims of the store:

- a crash at any point of a save leaves either that save or the one before it, with everything that it points to;
- a start finds a state whose root is in a certified header, and the block log replays the rest;
- a damaged image is repaired without a state sync, and a state sync resumes after a power loss.

## The method

Twelve servers ran on virtual machines of 2 cores, with no added delay. A thirteenth machine ran three loads at once:

- 20 clients of [`troth chaos`](chaos.md), which record all that they send and get;
- `troth bench` at 1,500 rows a second, which was not audited;
- 40 writers that updated and deleted genesis rows, six in a transaction. Each outcome was checked against the rows' history at the end.

**Aiming.** A save took about 0.3 s in every 3, so a fault at a random time would miss nine saves in ten. A preloaded library therefore followed
the writes and syncs of the store's file. It killed the server, or froze it for a power loss, after a random write, at a random time, or
on either side of a sync. It also noted where the save stood, so the counts below are exact. The library and its scripts are not in this repository.

**Losing data.** A power loss dropped the machine's unsynced writes. Before two in three of them, the library pushed a random part of the save's
writes to the disk, so that the others were lost out of order. Afterwards each unsynced write was looked for in the file.

**After each fault,** a copy of the file was opened and every image was checked. The server had to start from its own disk: at the last save's height
if the new superblock had not been written, and at the new one if it had been synced. It then had to prove a count by itself, under a header at most 3 s old,
unless it was one of the 17 that were killed again on purpose while they recovered.

## The runs (measured)

"Inside" counts the faults that struck between a save's first write and its last. Each server's fault counts as one.

| Run | Commit | Genesis rows | Kills (inside) | Power losses (inside) | Of all 12 at once | Answers | Commits | Other writers' commits |
|---|---|--:|--:|--:|---|--:|--:|--:|
| 1 | `37268de` | 2M | 246 (238) | | 6 kills | 193,695 | 26,014 | 66,740 |
| 2 | `37268de` | 2M | | 84 (75) | 6 power losses | 242,990 | 38,262 | 79,554 |
| 3 | `dd2ce0a` | 5M | 48 (48) | 27 (26) | 1 kill, 2 power losses | 71,972 | 14,096 | 38,959 |
| 4 | `ec804ee` | 6.5M | 9 (7) | 18 (16) | 2 power losses of 9 | 17,418 | 2,678 | 6,101 |
| 5 | `eca80b8` | 2M | 11 (11) | 24 (24) | 2 power losses | 25,197 | 4,805 | 13,320 |

**No confirmed write was lost, and after every fault in the table the server came back from its own disk.** No request of the recording clients failed or expired.
The benchmark's requests failed only when more than f servers were out. In runs 1 to 3 every row of every index of every server was also read at the end.

- *Where the faults fell,* in runs 1 and 2: 204 before the first sync, 6 in it, 22 after it, 52 with the superblock written but not synced, and 29 after the second sync.
  17 kills struck the first save after a start. In run 1 one journal had 137 frames after 320 saves, so the cleaner had run.
- *The power losses were real.* In run 2 they dropped 15,015 writes and kept 12,850. 35 of them did both. Of 17 unsynced superblocks, 12 were lost.
- *Recovery* took 3.6 s after a kill at the median and 5.1 s after a power loss, and at most 18 s, apart from the server below.
- *Run 2* also had three servers cut off, unable to send, paused, on slow disks, wiped, and with clocks stepped by an hour each way and by 30 s.
  The longest wait in those was 4.0 s. A partition into 5 and 7 stopped writes for 22 s.
- *Run 3* told three servers that they had 256 MB, so that they parked tails. A wiped server lost power during its state sync, and resumed it.
  Ten blocks of a running server's file were overwritten, and it repaired ten segments in 0.6 s.
- *Run 5* repeated that wipe and that damage after the day's fixes, with the same result. The power loss struck just after the last row was fetched.
- *With liars and mirrors,* `troth chaos --seed 11` on one machine at `db04aed` kept all five promises over 15,144 answers and 4,720 commits.

## What went wrong

**Run 4 was called broken, for the reviewer's mistake.** The least memory had been raised, so the three servers with 256 MB refused to start, and said why.
The checker reported that they would not answer at the end, and nothing else. The table counts only the other nine. So the parking code, which changed after run 3, met no real fault.

**One server was slow in run 1.** Its machine lost 30% of its time to its host. After four of its kills it started from its own disk and executed blocks, but gave no proof
under a header at most 3 s old before its next kill. It said `ready` meanwhile. It gave such proofs after its later kills.

**The first check of the other writers was wrong.** It compared final amounts, and flagged 2,782 transactions, because the benchmark corrects the same rows.
The check that replaced it requires each transaction's six changes to appear in the history exactly once, at one version. All did.

**One storm of 4,440 failed** at `37268de`, among 4,020 seeds of 4 servers and 420 of 12. In seed 4991 one server was cut off for 12 s, and a traitor then stopped the chain.
With 35 writes waiting, that server refused the next as overloaded, [as designed](overload.md), and promise 5 allows that with two of four faulty. The storm took every refusal for a fault.
It now allows that one refusal, from a server that holds over 32 writes and has not confirmed one that it took.
With that rule, seeds 4000 to 4999 of 4 servers and 3000 to 3099 of 12 passed at `eca80b8`.

## What the checker gained

It held an answer only to what its own client had seen. A server that is cut off could therefore have served an old state to a new client for ever, unnoticed.
Now an answer must show what *any* client had seen 12 s before. One client in 20 is strict, and must see all of it. Runs 1 and 2 were held to the first rule, but had no strict clients.

Six changes were planted in run 1's record: a lost receipt, a second header, a wrong answer, a stale answer, an abort without a conflict and a timeout.
The checker reported exactly those six.

## What it does not show

- No block of 4 KiB was torn, and no sync failed. Only the simulated disk does those.
- A server was frozen for up to 7 s before it lost power, so none lost power in the middle of a sync. The faults were not aimed at the block log.
- No disk was full, no server was rolled back on these machines, and nobody lied on them.
- The load was under a third of the peak, with no queries but the recording clients', and the state fitted in memory. The small memory limits were reported to the servers, not enforced.
