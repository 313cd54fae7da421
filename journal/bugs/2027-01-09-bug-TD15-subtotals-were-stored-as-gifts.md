---
state: fixed
---

# TD15: subtotals between the lines were stored as gifts

**Found by** an independent test of imports.

**How it showed.** A dated line `November` with both columns' sums became a donation. So did a spreadsheet's subtotals, if the first group had one line.

**Cause.** Without a word or a gap, a sum counted only on the last line. The sum of one line hardly counted at all, and then spoilt all later sums.

**Fix.** A line is refused if it is the first to fill both columns and holds both sums, or if its text ends in `Total` and it holds the sum of a group of one.

**Test.** `a_subtotal_between_the_lines_is_no_gift`.

**Cost.** None is known. Gifts with proportional fees also hold both sums, but there every line fills both columns.
