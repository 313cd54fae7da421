---
state: fixed
---

# US8: A plan's name deleted a row that had changed since

**Found by** an independent test that imported a charity's books as a treasurer would.

**How it showed.** Staff edited a row before and after a plan was shown, and the old name still deleted it.

**Cause.** The row's last change was taken from the version that equalled the line.

**Fix.** It is taken from the present version.

**Test.** `a_plan_does_not_cover_a_second_edit_of_a_row` in `crates/troth/tests/troth/import_accounts.rs`.

**Cost, and what is left.** None.
