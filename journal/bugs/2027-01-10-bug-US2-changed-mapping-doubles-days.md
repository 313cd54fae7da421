---
state: fixed
---

# US2: A changed mapping doubled the stored days

**Found by** an independent test that imported a charity's books as a treasurer would.

**How it showed.** After a mapping gained a constant or a column, a colleague used another label, or staff entered a correction, an overlapping export was stored again with no question.

**Cause.** `check_account` ignored foreign rows by their age, and the query left out those that lacked a new constant.

**Fix.** Before a line is added, any foreign row of its day and amount that has the label or compatible constants raises `--account`. `same` covers that row's whole transaction, and lets a row with defaults stand for its line. See [the design](../2027-01-10-the-ledger-decides.md).

**Test.** `the_rows_of_another_mapping_are_asked_about_whatever_their_age`, `a_correction_that_staff_have_entered_is_not_made_again` and `a_funds_other_account_is_asked_about_once` in `crates/troth/tests/troth/import_accounts.rs`.

**Cost, and what is left.** An account's first statement reads all its owner's rows of its days. `same` must be repeated while exports overlap the foreign rows. In an account that has been told `new`, a few lines like foreign rows are added with only a note, since asking about each would make every import of a busy fund a question.
