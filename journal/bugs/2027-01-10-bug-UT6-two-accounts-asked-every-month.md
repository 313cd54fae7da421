---
state: fixed
---

# UT6: Two accounts with the same standing orders were asked about every month

**Found by** an independent test of the importer's fixes.

**How it showed.** Two accounts of a fund each had a monthly gift and a fee. `--account new` was needed at every import.

**Cause.** Most of the other account's transaction equalled the file's lines, which is the sign of a colleague's copy.

**Fix.** It is no copy if it has further rows, and the account has been imported beside each of the equal ones before.

**Test.** `two_accounts_of_a_fund_may_pay_the_same_standing_orders` in `crates/troth/tests/troth/import_routine.rs`.

**Cost, and what is left.** Two accounts whose lines are all the same are still asked about each time.
