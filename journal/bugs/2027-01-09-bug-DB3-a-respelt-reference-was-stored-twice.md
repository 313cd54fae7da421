---
state: fixed
---

# DB3: A reference that a spreadsheet had saved was stored twice

**Found by** an independent test of the earlier fixes to imports.

**How it showed.** `000123, 2` and `123, 2`, `04/03/2026` and a date cell, `25.00` and `25`, or `FP  123` and `FP 123` each made two rows. So did `1.23457E+11`.

**Cause.** The table holds only a hash of the reference as it was written. The import guessed at that spelling, with one width of zeros for all cells and no other change.

**Fix.** `reader/spellings.rs` reads each cell as a date, a number or a text, and gives that value's usual spellings. The combinations are tried against the stored rows with equal values, starting with the one that last matched. A matching hash is proof. A reference that the table holds with other values gets that id, and is rejected as its old spelling would be. A rounded reference is a bad line, and joined exports that differ in spelling need `--repeats`.

**Test.** The first three tests of `import_spellings`, and `a_reference_that_a_spreadsheet_has_changed_is_not_taken_for_a_new_one`.

**Cost, and what is left.** A new line that equals a stored row costs up to 16,384 spellings. The first version ran out before it changed three cells at once, which the random ledgers showed, so common spellings now come first. A spelling outside the list, or a rare one beside two other changed cells, is still stored again, with a note. Two other fixes were rejected. Hashing the meaning would change the first state that `--load` makes, and have earlier releases store every line again. Asking whenever a new line equals a stored row would refuse ordinary files with equal gifts.

**Review.** An independent review found that 1,000 new tickets beside 1,000 equal stored ones took over 40 s. With several cells, each line now gets 192 spellings, and an ever thinner sample gets all, starting from both ends of the file.
