---
state: fixed
---

# U10: The text of a box was stored as part of an ods cell

**Found by** an independent test that imported files as a treasurer would.

**How it showed.** The memo `Gift` was stored with a private note after it.

**Cause.** The workbook library collects all the text within a cell, and a box is anchored in one.

**Fix.** The library gets a copy of the workbook without its drawings.

**Test.** `a_text_box_is_no_part_of_the_ods_cell_that_anchors_it` in `crates/import/src/reader/tests/cells.rs`.

**Cost, and what is left.** An ods file is unpacked once more, into a scratch file.
