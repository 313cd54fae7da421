---
state: fixed
---

# FB3: A zone in a heading and a column of currencies were ignored

**Found by** an independent test of the clients and connectors.

**How it showed.** Times under `Created (PST)` were stored as UTC, and pounds and yen went into one column.

**Cause.** Only three names of a column of zones were known, and no column of currencies was looked at.

**Fix.** A zone in a time's heading, or in a column whose name speaks of zones, needs `--time-zone`. A column of currencies that is not stored may hold only one. To refuse every such column would refuse ordinary statements, which name the currency of each purchase beside an amount in pounds. So only the column whose name goes best with the amount's counts.

**Test.** `a_zone_in_a_heading_or_in_any_column_of_zones_is_heeded` and `amounts_beside_a_column_of_several_currencies_are_not_stored_as_one` in `crates/import/src/reader/tests/signs.rs`.

**Cost, and what is left.** Abbreviations such as IST name several zones, so the user must still name the zone. One that is not on the reader's list goes unnoticed.

**Review.** An independent test of the fix found that the word `amount` in both names chose the wrong column of currencies. It no longer counts. See FD5, FD8 and FD9 for the rest.
