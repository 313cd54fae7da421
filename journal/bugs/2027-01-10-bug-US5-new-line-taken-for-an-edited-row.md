---
state: fixed
---

# US5: A new line was taken for a row that staff had edited

**Found by** an independent test that imported a charity's books as a treasurer would.

**How it showed.** Staff moved a gift to the next day. The next statement had an equal gift on that day, which was not stored.

**Cause.** The row stood for the new line, although it still stood for its own.

**Fix.** It does so only if its own line is of the file's days, or the day was already complete. Otherwise the import asks for `--equal-rows`.

**Test.** `a_new_line_is_not_taken_for_a_row_that_staff_have_moved_to_its_day` in `crates/troth/tests/troth/import_accounts.rs`.

**Cost, and what is left.** One question in that case.
