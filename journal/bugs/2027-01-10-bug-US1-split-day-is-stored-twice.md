---
state: fixed
---

# US1: The rest of a split day was stored twice

**Found by** an independent test that imported a charity's books as a treasurer would.

**How it showed.** An export went on at noon. Imported again, as a mended file or by a second computer, its afternoon was added once more with exit code 0.

**Cause.** The home's last balance alone decided that the file began within the day, and the comparison then hid every stored row of that day.

**Fix.** The stored rows must lead to the opening balance, and only the rows that do so are passed over. See [the design](../2027-01-10-the-ledger-decides.md).

**Test.** `the_rest_of_a_split_day_is_stored_once_by_any_computer` and `a_home_that_remembers_nothing_drops_no_equal_gift_of_a_split_day` in `crates/troth/tests/troth/import_accounts.rs`, and the stories of `import_years.rs`.

**Cost, and what is left.** A home that remembers no balance asks once about a split day, unless the account began at 0. The first fix forgot the balances of a statement that was answered with `--add`, so such a home was asked for ever. The seeded stories found that.
