---
state: fixed
---

# G16: An xls formula that was never computed was stored as NULL

**Found by** a review of the known issues.

**How it showed.** A workbook that xlwt wrote stored no amount for `=120-1.5`.

**Cause.** That library saves empty text as each result, which a computed formula can also yield.

**Fix.** If every formula of an xls or xlsb sheet is empty, each makes its line bad.

**Test.** `an_xls_formula_that_was_never_computed_is_not_an_empty_cell` in `crates/import/src/reader/tests/cells.rs`.

**Cost, and what is left.** A sheet whose formulas all truly yield empty text must be saved as xlsx. One that mixes computed and uncomputed formulas, or has 0 for them, gives no sign. No xlsb file was tried.

**A further fix.** Arithmetic cannot yield empty text, so such a formula with an empty result is refused beside computed ones too. The test is `an_xls_formula_that_was_never_computed_is_noticed_among_computed_ones`.

**The rest.** [The import now reconciles](../2027-01-10-imports-reconcile.md). A lost amount breaks the balance or the total. A lost text cannot be told from an empty one, which is a limit.
