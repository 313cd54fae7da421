---
state: partly fixed
---

# W4: an upsert or a returned id aborted without a conflict

**Found by** an independent test of writes. The second case is W9.

**How it showed.** An upsert of (1, 1) and (2, 2) aborted for (1, 2). `RETURNING id` aborted for an update of the newest row.

**Cause.** The upsert read every combination of its values, and the search for the greatest id reported that row.

**The fix.** Keys of several columns are spelt out, and only the ids above the greatest are reported.

**Tests.** `answers: planned_writes::a_write_does_not_abort_for_rows_beside_those_that_it_depends_on`.

**Cost.** A longer condition. Above 2 KiB of keys the combinations are read as before, since servers test each key at every node.

## The second fix, also for joins

Upserts and [joins](2027-01-06-bug-Q27-a-join-on-many-keys-reads-too-much.md) now share `keys::covering`. Keys that differ only in their last column are one exact part, so thousands of keys such as (fund, id) are exact among up to 32 funds.
Beyond that, neighbours are merged into 32 parts. For keys on a diagonal, those cover a 32nd of the combinations that were read before.

The tests are `an_upsert_of_many_keys_that_share_their_first_columns_reads_only_those` and `isolation: a_row_between_many_keys`. An upsert of up to 64 KiB of such keys carries them once more.

Spelling out all keys would turn a rare abort into a rejection for too much work, since each part is charged at each changed row. So `a_row_between_64_keys_of_two_columns_is_no_conflict` is expected to fail.
It replaces the test with 33 keys, which now passes only because its row does not lie between the two keys that are merged.
