---
state: fixed
---

# FD1: Merged cells defeated a filter

**Found by** an independent test of the import fixes.

**How it showed.** With `[except] Date = ""`, the VAT rows under a merged date were stored: 210 for 180. A row of totals under merged cells was refused or stored, and a merged `UNIQUE` reference had its second line rejected.

**Cause.** Since FB2's fix, filters and the check for totals saw only the value that was filled in.

**Fix.** A merged cell counts as empty for a filter if the line has no amount of its own. Otherwise the line is bad. The check for totals looks past merged cells, and an optional `UNIQUE` value holds for its first row only. The first correction refused every such line, which was too broad.

**Test.** `a_merged_cell_hides_no_total_or_continuation_and_repeats_no_key` in `crates/import/src/reader/tests/signs.rs`.

**Cost, and what is left.** The sheet with VAT rows must be unmerged. It has the same shape as one with several payments a day, of which earlier releases stored only the first.
