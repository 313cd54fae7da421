---
state: fixed
---

# FB8: A half-converted column was stored with swapped dates

**Found by** an independent test of the clients and connectors.

**How it showed.** A spreadsheet under US settings made 3 April of 04/03/2026, and left 13/03/2026 as text. Both were stored. So was 1.25, which had been 1.250.

**Cause.** Each cell was sound by itself.

**Fix.** A column is refused if just its dates after the 12th are text, unless swapping the others would scatter them. So is one with no fewer texts with a decimal comma than cells that could have been thousands.

**Test.** `a_column_that_a_spreadsheet_has_half_converted_is_refused` in `crates/import/src/reader/tests/signs.rs`.

**Cost, and what is left.** A column that was converted whole leaves no sign. Texts with a decimal point beside number cells are too common to refuse.

**Review.** An independent test of the fix found that 2.000, which had become 2, passed. Whole numbers now count too.
