---
state: fixed
---

# UT1: An entered gift was doubled after two equal gifts

**Found by** an independent test of the importer's fixes.

**How it showed.** Staff entered one of two equal gifts of a day. A later gift that they entered was then stored twice, with exit code 0, if the statement had no balances or its mapping had any filter.

**Cause.** The entered gift and the imported one looked like rows of two accounts. Only balances with no filters were asked to confirm that.

**Fix.** A pair counts only if the balances confirm it, or the home has itself been told `--account new`. A gap in the account's ids was considered as the sign of a false pair, but two gifts with different texts leave none.

**Test.** `an_entered_gift_is_asked_about_although_no_balance_explains_an_earlier_pair` and `a_funds_other_account_is_asked_about_once_without_balances_too` in `crates/troth/tests/troth/import_routine.rs`.

**Cost, and what is left.** The home has one more small file for such an account. Each computer is asked once, also without balances. In a fund that really has two accounts, an entered gift is still added again with only a note.
