---
state: fixed
---

# RC2: Payments were skipped as totals

**Found by** an independent review of the fix for U9. No release had it, except for the payees `Saldo` and `Solde`.

**How it showed.** `--totals skip` dropped whole, dated payments with exit code 0: one that paid off a card, `Lump sum from Cy` of 100 after two gifts of 50, and a grant whose unstored note was `carried forward`. Without the option those files were refused. So was a whole file without a final line end whose amounts were 10.25, 3.75 and 20.

**Cause.** A sum with a word or a gap counted as proof of a total, and so did the name of a balance in any cell. Any shorter last amount counted as a cut.

**Fix.** A sound row is left out only if a whole field is a label. With weaker signs it is refused under `--totals skip` too. A settlement, a word such as "sum" in the middle of a file, and an unstored remark beside a payee are no signs. A closing `Balance` is no longer stored. A shorter last amount passes if none above ends in a zero.

**Test.** `a_payment_that_settles_a_sum_or_has_a_remark_is_stored`, `a_dated_line_that_may_be_a_total_is_neither_stored_nor_skipped` and `a_file_that_is_cut_within_its_last_amount_or_date_is_refused` in `crates/import/src/reader/tests/lines.rs`.

**Cost, and what is left.** A dated total with no plain label now needs `[except]`, and the cases of U9's test that skipped one now expect a refusal. A nameless last gift of 20 after two of 10 still needs `--totals keep`. A file cut from `20.75` to `20` passes if no amount above ends in a zero, since a whole file can have the same bytes.
