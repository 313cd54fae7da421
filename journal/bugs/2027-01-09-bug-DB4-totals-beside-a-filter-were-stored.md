---
state: fixed
---

# DB4: Totals and balances were stored beside a filter, a footer or a count

**Found by** an independent test of the earlier fixes to imports.

**How it showed.** A total was stored as a gift if `[except]` had left a line out. So was `Account balance` above a footer or on the first line, and `3,,Total,76.00` under a column of ids.

**Cause.** The sums counted only the stored lines. Being last meant that no record followed. A key overruled every other sign.

**Fix.** Every line now counts in a second set of sums. Each row is also judged as if it were the last, and the file is refused if a doubtful one turns out to end an export. A total that includes it clears the doubt. A key no longer overrules a label together with a sum.

**Test.** `a_total_is_noticed_although_it_counts_lines_that_are_left_out`, `a_balance_is_noticed_at_either_end_of_each_export` and `a_key_or_a_reference_shows_a_line_to_be_data_unless_it_holds_a_sum` in `crates/import/src/reader/tests/lines.rs`.

**Cost, and what is left.** A payment that is named only `Account balance`, or `Balance` on the first line, needs `--totals keep`. Each row is judged twice.
