---
state: fixed
---

# UT4: A sound statement was said to open at the wrong balance

**Found by** an independent test of the importer's fixes.

**How it showed.** An export was asked about if it began with a declined line or a left-out line with no balance, or followed one that ended with a pending line. So was a month of gifts after another computer had imported payments with no signs, and a file whose only such payment was its first line.

**Cause.** Of the readings that fit the file, only the likeliest gave the opening balance. A file whose amounts all went one way also made every stored row go that way.

**Fix.** Any reading's opening will do, as will the balance of the last day with a row. A row whose kind the file lacks has no known direction.

**Test.** `a_first_line_that_is_left_out_may_or_may_not_have_moved_the_opening_balance`, `a_pending_line_may_be_posted_in_the_next_export` and `a_payment_with_no_sign_is_not_taken_for_a_gift_in_the_opening_balance` in `crates/troth/tests/troth/import_routine.rs`.

**Cost, and what is left.** That month of gifts has its opening unchecked, and says so. A pending line that has a balance and the last row's own day still raises the question, unless the exports overlap.
