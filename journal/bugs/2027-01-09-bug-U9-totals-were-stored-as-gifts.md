---
state: fixed
---

# U9: Rows of totals were stored as gifts

**Found by** an independent test that imported files as a treasurer would.

**How it showed.** `Monthly total`, `Closing balance as at 31/12/2026`, `Balance b/f`, and a bare sum in a file without dates were stored.

**Cause.** A label had to be one of a few whole fields, and a sum counted only on the first line without a date.

**Fix.** A line that holds the sum of the lines above, or of those since the last total, is one of totals if it has a word such as "total" or lacks a value that the others all have. Labels may be followed by a period, and a balance is recognised beside other words.

**Test.** `a_total_or_a_balance_is_not_stored_whatever_its_label`, `a_gift_that_happens_to_equal_a_sum_is_data` in `crates/import/src/reader/tests/lines.rs`.

**Cost, and what is left.** A nameless last gift of 20 after two of 10 is refused, and needs `--totals keep`. A dated total under a label in an unknown language is still stored, since a sum alone is too often chance.

The test of random ledgers showed that the first rule was too eager. It refused a gift of `Total Fitness Ltd` where refunds had brought the sum back to the usual amount. In the middle of a file, a sum now counts only if no earlier line has that amount.

**A further fix.** A last line that holds the sum of three or more different amounts is refused in any language, if that sum has four significant digits, or three after five lines. More languages' words count beside any sum. A round total under an unknown label has the same bytes as a gift, so `a_dated_total_is_noticed_in_any_language` is expected to fail.

**The rest.** [The import now reconciles](../2027-01-10-imports-reconcile.md). A total that is taken for a gift breaks the balance or `--total`, in any language. The test is `a_line_that_is_lost_doubled_or_misread_breaks_the_balance`.
