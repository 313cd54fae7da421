---
state: fixed
---

# UT2: An entered gift of the afternoon was doubled

**Found by** an independent test of the importer's fixes.

**How it showed.** Staff entered a gift, the morning's export was imported, and the next export had the gift. `--account same` stored it again, with exit code 0.

**Cause.** Every row written before the morning's import counted as of the morning, and was hidden from the comparison.

**Fix.** If the account's own rows make up the morning's balance, no foreign row is of the morning.

**Test.** `a_gift_that_staff_entered_before_the_mornings_import_may_be_of_the_afternoon` in `crates/troth/tests/troth/import_routine.rs`.

**Cost, and what is left.** If the morning also has an entered or a left-out line, or the home knows no balance for its start, the row's age still decides.
