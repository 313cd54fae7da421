---
area: consensus
summary: Timeouts allow for reported sync times, a view takes three syncs, and 2,200 storms ran on new seeds
---

# A slow disk that the quorum needs

**Beside one disk with syncs of 500 ms and three dead servers, the longest gaps between headers fell from 11.6 and 11.3 s to 4.5 and 6.0 s on the same seeds.** A third seed had 9.3 s, so the slack under the limit of 10 s can be thin. A view now takes three syncs in a row.

## The causes

We traced twelve real servers, of which three were killed six times in different seats. Each row adds to those above it. The figures are the longest gap in the 35 s after each kill, in one run.
The machine's load average was 150 to 600, and there was no time to measure each change by itself.

| Cause | Change | Six gaps, in seconds |
|---|---|---|
| | Release 0.2.0 | 10.1, 9.5, 15.4, 8.6, 15.3, 7.4 |
| Views were lost until their lengths had raised the timeouts. | Validators report slow syncs, and a view is allowed six. The record runs a vote ahead, but see the review below. | 8.2, 7.2, 7.5, 10.3, 8.3, 7.7 |
| The slow server was passed over as leader, and all then waited for its own timeout. | A leader that is needed is not passed over. A view is allowed eight syncs. | 9.2, 8.4, 6.9, 7.7, 7.5, 8.6 |
| Every 64 views the block log stood still while it made and removed files. The dead counted as present for 2 s. | A background task does that work, and presence lasts 1 s. The review's bug is fixed. | 6.0, 4.8, 7.0, 13.3, 5.9, 7.1 |
| A write for a grant began just before a vote's write. | Such a write waits for up to one sync's time. | 8.9, 10.8, 4.8, 6.5, 4.5, 6.4 |

The gaps of 13.3 and 10.8 s began before the kill, while even trivial queries took over a second. The first also had the worst seats, with the three dead leaders next in turn, and would have been about 10 s without that.
Each dead leader still costs two syncs of the slow disk.

## Three syncs

| Option | Result |
|---|---|
| Record only a view's first vote | A journal from between the two votes could nullify a view that it had finalized. Not built |
| Sync the journal and the record together | After a power cut all records could show a vote to finalize whose notarization nobody holds, and the chain would halt. Not built |
| **Let the record of a vote to finalize cover the next vote to notarize** | It needs no new format and no concurrency |

A restart of the whole network now loses one view. A validator that has lost its `data` abstains from one view more, so with f others dead it needs its operator more often. Going back to 0.2.0 must be done one validator at a time.

An independent review found no double vote. It did find that the first version left the log syncing for a vote that had already gone, which used up the gain.
One older test, `a_copy_sits_out_the_rounds_that_its_original_entered`, staged its story by the record's view. It now uses the votes on the wire, with the same seed and limits, and the review found that as strict.

## The runs

All ran on an optimised build of c834fb9f, at a load average of 30 to 800, and held every promise. Failed requests are those of clients that reach all servers.

| Scenario | Seeds | Result |
|---|---|---|
| `one-slow-disk` | 855294, 221563, 452257 | Gaps of up to 4.5, 6.0 and 9.3 s. None of 84,413 requests failed, and the slowest took 10.2 s |
| `slow-disks` | ten new ones | No request failed, and the slowest took 7.4 s. Four disks at 300 ms left 30 to 37 blocks in 40 s |
| `lost-route` | 216888, 537041, 701721 | 44 to 72 blocks in 40 s in the first, at a load of 337, and 148 to 152 in the others. No request failed |
| `entry-point` | 499932, 828865, 811427 | All came back unattended |
| `grown-timeouts` | 848359, 175392, 600705 | 40 blocks in 10 s, from 10 s after the fault |
| `paused-quorum` | 554121, 724233, 819146 | 39 to 41 blocks in the same way |

`one-slow-disk` now judges every gap, where it looked only once in 10 s. Two earlier runs had the same fixes. One held with 7.9 s. The other broke promise 10 with a gap of over 10 s and two strict reads that timed out.
In both, the longest gap came before the kills and at the same moment, while the machine was starved. After the kills they had at most 4.9 and 6.2 s.
In another such spell, `restored-voter` and `old-disks` broke limits of time on seed 894886, and `power-folders` then held.

Storms of all 13 kinds ran on seeds from 92,610,000, with these changes on top of 0.2.0. The 2,000 on four servers took 67 core-minutes, and 200 on twelve took 35. None showed a fork, a loss or a double vote, and nor did three more on twelve.

**One storm failed, and is open:** seed 92612187 of `with_noticed_restores_among_12`. A traitor of the kind `Stalls` stopped because no peer supplied a block. That kind drops its own requests for blocks, and this storm allows no server to stop so.
We take that for a mistake in the test, and have not changed it.

## K22 and H1 remain

For K22, b8595a3a let a validator that is far behind skip the hedged fetch and delay the engine's. It came within 19 views, and then fell back to 50, so 29b81d2d took that back.
It was still sent over twice the bytes of the new blocks, since the library asks for them by digest, by height and by round. We saw no small fix for H1.
