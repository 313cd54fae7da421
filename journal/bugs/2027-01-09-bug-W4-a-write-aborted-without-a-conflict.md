# W4: an upsert or a returned id aborted without a conflict

**Found by** an independent test of writes. The second case is W9.

**How it showed.** An upsert of (1, 1) and (2, 2) aborted for (1, 2). `RETURNING id` aborted for an update of the newest row.

**Cause.** The upsert read every combination of its values, and the search for the greatest id reported that row.

**The fix.** Keys of several columns are spelt out, and only the ids above the greatest are reported.

**Tests.** `answers: planned_writes::a_write_does_not_abort_for_rows_beside_those_that_it_depends_on`.

**Cost.** A longer condition. Above 2 KiB of keys the combinations are read as before, since servers test each key at every node.
