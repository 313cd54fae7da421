---
state: fixed
---

# U8: A value in a column with no name was dropped

**Found by** an independent test that imported files as a treasurer would.

**How it showed.** With a mapping, `Legacy,1,250` under `Date,Details,Value,` was stored as 1.00.

**Cause.** A mapping passed over every column with no name, and the note listed only named ones.

**Fix.** A value beyond the last name makes its line bad unless that column is mapped or skipped. Any other unnamed column with a value is listed in the note.

**Test.** `a_value_in_a_column_with_no_name_is_refused_or_named_under_a_mapping_too` in `crates/import/src/reader/tests/lines.rs`.

**Cost, and what is left.** An export with an unnamed last column needs `--skip-column ''`.
