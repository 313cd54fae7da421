---
state: fixed
---

# U14: Two ordinary files were refused

**Found by** an independent test that imported files as a treasurer would.

**How it showed.** Joined exports that each began with a byte order mark and a quote were refused, and so was an ods cell with a time of day.

**Cause.** The mark was removed only after the record had been parsed. The cell came as an ISO 8601 duration.

**Fix.** The CSV reader drops a mark at the start of any record. A duration is read as in the other formats.

**Test.** `joined_exports_may_each_begin_with_a_byte_order_mark_and_a_quote` in `crates/import/src/reader/tests/lines.rs`. `an_ods_cell_can_hold_a_time_of_day` in `crates/import/src/reader/tests/cells.rs`.

**Cost, and what is left.** None.
