---
state: fixed
---

# M1: An xlsx formula that was never computed was stored as 0

**Found by** a review of the code.

**How it showed.** A workbook that XlsxWriter made stored 0.00 for `=120-1.5`.

**Cause.** That library writes 0 for each result and sets `fullCalcOnLoad`. The reader noticed only a missing result.

**Fix.** In a workbook with that flag, a formula whose result is 0 or empty makes its line bad. Other results are ones that the program supplied, and are read.

**Test.** `the_zero_that_stands_for_an_uncomputed_formula_is_not_stored` in `crates/import/src/reader/tests/cells.rs`.

**Cost, and what is left.** A true 0 that such a program supplied is refused too. A spreadsheet that saves the zeros without recalculating removes the only sign.
To tell that 0 from a result, the reader would have to compute formulas. `an_uncomputed_formula_is_noticed_without_a_mark` is expected to fail.

**The rest.** [The import now reconciles](../2027-01-10-imports-reconcile.md). The 0 breaks the balance or the total. The test is `an_uncomputed_formula_with_no_mark_is_noticed_by_the_balance`.
