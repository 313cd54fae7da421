---
area: storage
summary: A review of the segment store; unions are charged, readers release segments, and what large tables cost in work units
---

# Unions of segments are charged, and readers release segments

An independent review attacked the [segment store](../docs/storage.md) with tables that were prepared for the purpose. All figures are
measured, with a release build on a busy machine. Times are the CPU time of one thread, and memory is the allocator's peak.

## A delete could unite segments for nothing

A delete was charged for its own segment. But if that segment has 2 rows and its neighbour 510, the delete unites them, and all 511 rows
are hashed again. The search for costly transactions had not found this, because none of its tables has that shape.

| | Before | After |
|---|---|---|
| 6,000 such deletes, one index | 576,000 units, 1,914 ms | rejected |
| Time for each unit, 32 indexes | 5.8 µs | 0.74 µs |
| 1,000 ordinary updates among 4M rows | 538,000 units | 544,000 units |

The forecast now follows a delete up the crown for as long as a branch may have become light. It ignores inserts in this, since an
insert that is rolled back would otherwise hide the union.

A delete that was rolled back could hide a split in the same way. A block of such deletes, followed by 6,000 inserts into the same full
segments, was charged 1.4M units and took 2.1 s. A rollback now gives the segment its weight back.

## A reader held every segment that it opened

A segment whose bounds include the value sought must be opened, though the proof may then show only two seals. The table here has
30,000 segments of two 30 KB rows, and the cache has 64 MB.

| | The store before segments | Segments | Now |
|---|---|---|---|
| One query, which anybody can send | 9 MiB, 26 ms | 1,442 MiB, 2,048 ms | 128 MiB, 133 ms for its first page |
| One scan in a transaction | under 1 MiB, 14 ms | 3,399 MiB, 928 ms | under 1 MiB, 903 ms |

A scan goes depth first, so it can release each segment. A proof cannot, because it searches by rank and keeps what it found. It ends
its page instead.

That left the scan's time unbounded by its units. Entering a segment now costs one unit for each KiB of its base, and the same scan
is rejected after 411 ms. A look-up pays this only if it finds a row, and only once for each segment, because every `UNIQUE` check is a look-up.

## Changes cost more units than they did

Openhand's `entries` with random ids. The limit is 600,000 units.

| | The store before segments, 4M rows | 4M rows | 20M rows |
|---|---|---|---|
| Insert 4,000 rows | 410,000 | 533,000 | 458,000 |
| Insert 5,000 rows | 506,000 | rejected | 570,000 |
| Update 1,000 scattered rows | 223,000 | 544,000 | 526,000 |
| Update 2,000 rows | 416,000 | rejected | rejected |

With random ids all segments fill at the same pace, so inserts cost the most just before they split, as at 4M rows. The charges are
close to the real cost, at 400 to 700 ns for each unit, so [the documented limits](../docs/sql.md#the-limit-on-work) were lowered.

A transaction of 5,000 rows must fit, since Openhand's are that large. Look-ups and splits were charged well above their cost, so they were priced again:
a look-up at 8 units and one for every 8 levels, where it was 20, and a split by its pages, where it was 1,000. At 4M rows, 5,000 inserts with random ids
now cost 512,000 units. They took 444 to 498 ms with every tail on disk, which is up to 1 µs for each unit. The search for costly transactions was run
again on this store, and the worst of its 344 cases took 428 ms.

## The lower price of a split left a gap

A reviewer asked whether the new price covered a split into hundreds of tiny segments, and it did not. If a segment's keys form a chain of
511 branches, one row of 32 KB at its bottom splits off 256 segments. Fourteen such rows took 240 ms for 173,000 units, which is 1.4 µs for each,
so a table with several such indexes could have passed 500 ms. The search had no table of that shape.

Each segment that can be split off a chain now costs 160 units, and those fourteen rows are rejected. Our first version counted every page of the base as
a possible segment. Under it the same transaction just fitted, and took 268 ms. But a balanced base has about 30 pages and splits in two, so ordinary
inserts would have paid too. Only pages beyond 48 are counted.
