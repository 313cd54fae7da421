---
state: fixed
---

# UT7: An answer about one entered gift covered all the fund's other rows

**Found by** an independent test of the importer's fixes.

**How it showed.** After `--account same` about a gift that staff had entered, the plan listed a cash gift and another account's rows as missing, and offered to withdraw them.

**Cause.** A foreign row that was older than the account's rows of those days was taken for an earlier mapping's, whose answer covers all earlier rows.

**Fix.** If the present mapping has written earlier days, the answer covers only the transactions asked about and the rows with the label.

**Test.** `an_answer_about_an_entered_gift_does_not_cover_the_cash_box` in `crates/troth/tests/troth/import_routine.rs`.

**Cost, and what is left.** A transaction of a colleague's other label is then not covered if none of its rows is like a line.
