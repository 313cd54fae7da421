---
state: fixed
---

# US7: After a new column, a resumed import rejected its sound lines

**Found by** an independent test that imported a charity's books as a treasurer would.

**How it showed.** Every line that had been waiting was rejected for having too few columns.

**Cause.** The record keeps unsent batches as whole rows.

**Fix.** A run takes those rows from the file again before it sends. The record's format is unchanged.

**Test.** `an_import_goes_on_after_the_table_has_gained_a_column` in `crates/troth/tests/troth/import_accounts.rs`.

**Cost, and what is left.** A resumed run reads its planned lines once more.
