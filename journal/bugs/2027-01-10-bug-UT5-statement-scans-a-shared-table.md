---
state: fixed
---

# UT5: Each statement read the other accounts of its table

**Found by** an independent test of the importer's fixes.

**How it showed.** On a table of 200,000 rows with 500 funds and no owners, a month's statement of 30 lines took 20 s after another computer's import. Troth 0.3.0 took 0.3 s, though as a release build.

**Cause.** The fix for US2 dropped all the mapping's constants from its queries, so no index on the fund could serve them. The check of the opening balance read the whole known history in that way.

**Fix.** Once the account has rows before the statement, the queries keep its required constants. If it has none of those, each optional one must have its value or be blank.

**Test.** `a_next_statement_does_not_read_the_other_accounts_of_a_shared_table` in `crates/troth/tests/troth/import_routine.rs`.

**Cost, and what is left.** An account's first statement still reads all its owner's rows of its days, since the mapping's fund may have changed. Later ones do not see rows with the label in another fund.
