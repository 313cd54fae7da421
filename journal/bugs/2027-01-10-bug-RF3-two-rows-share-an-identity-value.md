---
state: fixed
---

# RF3: two live rows share one value of an identity column

**Found by** an independent test with hand-made transactions.

**How it showed.** A member put one reserved id into two rows of a `GENERATED ALWAYS` column that is not `UNIQUE`.

**Cause.** `OwnIds::contains` asks only whether the id is in one of the member's ranges.

**Fix.** Under rules 5 an insert takes its ids out of their row in `troth_id_ranges`, which it splits if need be. A column that is unique by itself is left alone.

**Test.** `no_two_rows_get_one_reserved_id_although_their_column_is_not_unique`, in `crates/testkit/tests/answers/reserved.rs`.

**Cost.** An insert of reserved ids into such a column replaces one row of `troth_id_ranges` for each run of consecutive ids. It needs a vote. If a column's `UNIQUE` is dropped, ids from before can be used again until they expire.

**Other options.** Looking for the id in the table has no index to go by, so its work would grow with every row that others have inserted since the reservation.
