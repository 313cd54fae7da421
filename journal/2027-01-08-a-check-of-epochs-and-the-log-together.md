---
area: runs
summary: Nine scenarios held, and networks of ca92e14 were upgraded and changed under load with nothing lost
---

# A check of epochs and the write-ahead log together

**An independent review found no lost write, no wrong answer and no halt that did not end.** It ran an optimised build of b51c4f4e on twelve crowded cores, so its times are rough.

## The promises

`quick`, `crashes`, `power-folders`, `disks`, `twins`, `near-capacity`, `lost-folders`, `restored-folder` and `trimmed-logs` each ran once on a new seed. Every promise held, over 537,472 verified answers and 104,682 confirmed writes.
None of these scenarios crosses the end of an epoch.

`twins` took 805 s, because the check verified every vote in the write-ahead log twice a second. A partition that should last 25 s took up to 161 s. The check now searches only what is new.
The same seed then took 280 s, and found 44 pairs of conflicting votes where it had found 43.

## An operator's story

A script followed the documents, on networks of 4, 7 and 12 servers that a release build of ca92e14 had founded and written to. Clients wrote and asked throughout, with their old homes and the old `network.json`.
In seven whole runs, all 8,731 confirmed writes were kept at their heights, and all 36,842 answers were right. No request of an updated client failed. The runs covered these steps between them:

- They upgraded after `SIGKILL`, after `SIGTERM`, one server at a time, and with f servers left until a halted chain needed them.
- They admitted and dropped members, added a column, dropped an index, replaced f servers, moved one, and enacted `SET RULES 2`. With three liars before twelve servers, the slowest write during these steps took 1.5 s.
- They restored a backup of 0.1.0, and one of a retired server, which deleted its key again.
- They killed or paused some or all servers at 30 boundaries.

Another run upgraded 400,000 rows of Openhand's, and compared audits of the present and the past with a model. It was repeated with 60,000 rows on a debug build that has the new column types, and so was one of the seven.

## What is slow

- A validator that is two epochs behind waits 30 s for blocks that its peers have deleted, and only then runs a state sync. It was ready after 34 to 36 s.
- After a partition, three validators chose a snapshot over a replay that they put at 10 s. The snapshots took 13 to 29 s, and the last validator was current after 80 s, where the check allows 90 s.
- A client that had slept through three epochs and a change of the schema received 7.2 KB more than usual from twelve servers.
- After all servers restarted within 3 s, a waiting query took up to 10 s. With ca92e14 it took up to 5 s in four restarts, as it did with today's in four more.

## What was read

The engine syncs its journal before it sends a certificate, so the wait of 16a45cb8 covers that certificate. The two tests that were restaged are as strict as before: the forks that `stage_a_fork` must produce are still expected, and the backup must still log the block that it lacks.
The balancer, the port for monitoring and the health checks showed no fault. One thread serves that port and `/metrics` reads the disk, so a disk that hangs can also stall `/livez` there.
