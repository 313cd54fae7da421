---
area: storage
summary: An update checks a backup by checksums, a job's step reads whole segments and pays for what it does, and chunks carry packed images as they are stored
---
# Upkeep that follows the change

## The problem

At 500M rows a backup's update would take 34 minutes, because it hashed every row again to find damage. An index would take a day, at about 6,000 rows a second.
A peer decoded every packed image that it sent, and then sent it with LZ4.

## A backup's update

Rows are hashed up to a certified root when they arrive, and again when they are merged. So the last pass over the others looked only for damage. Each pointer in the store holds its extent's
checksum, and a start has just checked the journal and the root. An update now gathers all pointers, sorts them, and reads the file once in runs of 1 MiB.

| Option | Why, or why not |
|---|---|
| The repair's scrub, which reads each image where the trie leads | It seeks for every image, and hashes the pages of the interior. |
| Checksums, and then hashing what has changed as it is read back | It would find only a bug in merging or packing. It would miss what an erasure rewrites, since that keeps its version. |
| **Checksums alone, and a whole check of a first backup** | A forger who also rewrites the checksums is found only by `check` and `restore`. The manual says so. |

Two other parts of an update grew with the size. Deriving a view opened, hashed and cached the whole of each segment that had one new row, on one thread. It now skips a base with no new version, and reads 32 segments at once.
A scrub unpacked each image whose tail had changed, and now decodes only that tail. It still reads those images on one thread, so an update that brings an erasure is slower than others. That was not timed.

6d5503c6 founded 4M rows with random ids and their history, served them at 300 writes a second, and took the backup. The two programs then updated that one folder in turn.
The machine had a load of 300 on 32 cores, and the new program was a debug build, so **only the CPU is a guide.**

| | Seconds of CPU | Seconds | MB fetched |
|---|--:|--:|--:|
| 6d5503c6 | 52.6, 53.1 | 42, 36 | 6.0, 2.7 |
| Now | 3.7, 3.9 | 3.2, 3.6 | 14.1, 14.5 |

The file was in memory. From a cold disk an update takes at least as long as reading the backup, which is 90 s for 500M rows at 2 GB a second (*computed*).

## Jobs

A step's cost is that of the new index's segments which its rows reach. Rows that land together take about 7 units each, and one that lands alone about 100, since an old version goes into a base.

| Option | Why, or why not |
|---|---|
| Each server sorts the table by itself, and a block adopts the root | A slow or restarted server would stall at that block for minutes. Writes since the sort began need a buffer without a bound. |
| The cursor runs over the new index's keys, and a local sort supplies them | The state stays a function of the rows, but the stall is the same. |
| Sorted runs in the state, merged by later steps | It takes three passes, and a trie whose key is not made from its row. A state sync would have to derive the runs. |
| Read from the ready index whose order is nearest the new one | It would help most indexes by time when ids are random. The cursor would then depend on an index that a proposal can drop. It is the next thing to try. |
| **The same cursor, with cheaper steps and several under way** | No format changes, and a job that began under rules 3 goes on. It does not cure scattered rows. |

- **The runner** waited for each receipt and then for a strict query. It now keeps up to eight steps under way, and one fewer whenever a step takes 400 ms longer than the quickest. That works under rules 3 too.
- **A step** walked the table through the cache, hashing each page, and began again at the root for every 32 KB. It now reads 32 whole segments in parallel, and hashes none.
- **A copied row** paid the least price of a write, and for twelve nodes of a tail. It now pays for two nodes, and for the tail only if it is the first in its segment. Reading, splitting and combs cost what they did.
- **A block with a step** counted as small, and ran beside the peak's writes on one or two threads. It now gets all the threads of low priority.

`scripts/upkeep jobs --rows 4000000 --ids sequential` ran **once** for each release build, on 32 cores whose host was short of CPU. It had four validators, 5,000 writes and 2,000 queries a second.
The old jobs ran for 6 s, and the new ones for 13. Waits are the 99th percentile, in the median and the worst second.

| | Rows a second before | Now | A query's wait now, ms | A write's wait now, ms |
|---|--:|--:|--:|--:|
| No job | | | 31, 37 | 446, 465 |
| An index by time | 6,800 | 113,000 | 38, 57 | 604, 1,098 |
| An index by donor and amount | 6,800 | 63,000 | 50, 82 | 645, 1,098 |
| A view by country and category | | 320,000 | 56, 144 | 701, 1,020 |

**The aim of 200,000 rows a second is missed for indexes,** and the worst second's writes exceed their 1 s. The changes were not timed one by one. But a step of the first index takes 34,000 rows where it took about 3,700,
and a step of the view 60,000. So that index got only about three steps a second, where a member's share allows ten. The guess had been that prices alone set the pace.
It is more likely the time of a step, which makes the runner send fewer. That was not profiled. The second index will slow to about 25,000 rows a second once each row has a segment of its own (*computed*).

## Packed chunks

| Option | Why, or why not |
|---|---|
| Pack each chunk by columns | Packing is dearer than the decoding that it would follow, and peers do this beside the peak. |
| Teach the verifier to read images | It would then depend on stored seals and forks. |
| **Send an image as it is stored, and unpack it into the old proof** | The verifier is unchanged, and an image proves nothing by itself. |

Nothing is negotiated. Only rules 4 pack images, and 6d5503c6 cannot run those. Under rules 3 each release synced a mirror and took a backup from the other.

An image keeps the tail that it was written with, which may hold a row that has since been erased. So it is sent only if every row of that tail is still in the segment. Otherwise anybody could fetch an erased value until the scrub.

A hostile image could declare 16 MB of text in a few hundred bytes. So one that is sent must unpack to between 2 and 512 KiB, and need at most four times that to decode. Those lengths count against the proof's limit of 12 MiB.

A backup of 400,000 rows with their history fetched 408 bytes a row, and one of 4M rows under 6d5503c6 fetched 573. The receiver still builds and packs each segment anew, so its CPU has not fallen.

## What failed

`scripts/upkeep copies --rows 12000000 --servers 1` ran for both releases side by side, each with 4 cores for the copy. Both were stopped after 270 s, within a `backup take`, and their figures were lost.
So **no state sync or first backup has been timed** for this change, and nothing above 4M rows.

## An independent review

**The cut-off came from the size.** 12M rows with their history are 100M index entries. At 250,000 rows, on a crowded machine, a first backup took 7.9 s of CPU under 6d5503c6. It took 14.6 s under rules 4
before this change, since it packs each segment and the check unpacks it. At 12M rows on 4 cores those come to 95 s and 175 s (*computed*), after a founding and a state sync. Neither the script nor the product stalled.

**One thing was changed.** A sender and a receiver held an image to the same limit on memory, which counts the sizes of structures. Two builds could thus have disagreed, and a chunk that one sent would never have passed the other.
A receiver now allows twice as much.

**The price of a copy held.** `costliest` makes no steps, so blocks of twelve steps were run on nine shapes of rows: ordered, scattered, wide, and chains of up to 2,400 branches. In a debug build they took 115 to 660 ns of CPU
for each unit, and single steps up to 760. The documented bound is 833. Scattered short rows were dearest, and took 410 to 490 ns under rules 3. No block took over 41 MB for an index, or 53 for a view with a group for each row. The reserve for a block is 210, and `job_costs` holds steps to a third of it.

**A step cannot roll back.** It stands alone, its limit on work is lifted, and a row that it rejects fails the job and not the transaction.

**No row that has left a trie is sent.** A new test decodes every image of every proof while random blocks and saves go on.

**Faults.** Four validators built two indexes and two views beside a load, while three recorded clients wrote and erased. One validator was killed, then all, and one was paused and one emptied. A mirror joined, and a runner and an update were killed.
The backup had exactly the confirmed writes, and each server's index and view agreed with it. Its file had none of the erased values, and all that were kept. No update passed a flipped bit that a whole check then found.
