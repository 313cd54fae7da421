---
state: fixed
---

# US4: A statement that contradicted its own balances was stored

**Found by** an independent test that imported a charity's books as a treasurer would.

**How it showed.** Beside a line that was left out, a gift was dropped and 2,500.00 was stored for 25.00. Stated opening and closing balances were ignored, and money in was stored as a payment.

**Cause.** A skipped line ended the chain of balances and the check of the opening. Amounts with no signs could go either way on each line.

**Fix.** The chain keeps every reading that still fits, in which a skipped line has moved the balance or not. Each translated value has one direction, which `outgoing` can state. Stated balances must fit the edges, and a note names a check that was not made.

**Test.** `the_balance_is_followed_across_a_line_that_is_left_out`, `lines_that_state_the_opening_and_the_closing_balance_must_fit_the_others` and `money_in_and_money_out_are_never_stored_as_one_kind` in `crates/import/src/reader/tests/balances.rs`, and `the_banks_total_holds_for_amounts_with_no_signs` in `crates/troth/tests/troth/import_accounts.rs`.

**Cost, and what is left.** A line that `[only]` leaves out may be of another currency's account, so its balance does not bind the file's first or last row.
