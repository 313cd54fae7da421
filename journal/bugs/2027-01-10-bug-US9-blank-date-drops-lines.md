---
state: fixed
---

# US9: One blank date dropped the month's other lines

**Found by** an independent test that imported a charity's books as a treasurer would.

**How it showed.** With `DEFAULT current_date`, one blank date made the month's standing orders pass for last month's. With two dates in a mapping, a withdrawn line stayed.

**Cause.** One placeholder removed the date from the whole comparison, and the table's first date was taken for the statement's.

**Fix.** Such a line is bad. Of several dates, the statement runs by the one that is in order and never blank, and `dated-by` must settle a tie.

**Test.** `a_blank_date_does_not_make_this_months_lines_last_months` and `a_statement_runs_by_the_banks_date_or_the_one_that_its_mapping_names` in `crates/troth/tests/troth/import_accounts.rs`.

**Cost, and what is left.** A mapping with a booking date and a value date needs one more line. If the choice is not the table's first date, the file is read twice.
