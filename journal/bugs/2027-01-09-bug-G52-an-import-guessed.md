---
state: fixed
---

# G52: An import guessed in documented cases

**Found by** a review of the known issues.

**How it showed.** A German `1.250` became 1.25 in a column of three places, `04/03/55` became 2055, and a local time that the clocks repeat became the later one.

**Cause.** Each had a fixed default.

**Fix.** A point before three digits needs `--decimal`, unless commas separate the fields or another value of the column settles it. A year of two digits that would be over five years ahead needs `--years-from`. A repeated time needs `--repeated-hour`.

**Test.** `a_point_before_three_digits_is_settled_by_the_file_or_the_column`, `a_year_of_two_digits_is_not_put_far_in_the_future_unasked`, `a_local_time_that_the_clocks_repeat_needs_an_option` in `crates/import/src/reader/tests/values.rs`.

**Cost, and what is left.** Two defaults stay. A time with no offset is UTC without `--time-zone`, and a whole number is in the unit of its column without `multiply`. Nothing in a file contradicts either, so to refuse them would refuse nearly every plain file. `whole_pounds_are_not_stored_as_pence` is expected to fail.

**A further fix.** Where a file does contradict a default, it is now refused. That is a whole number under a header or a format that names a currency, and a time with no offset beside ones with an offset or a column of time zones. The tests are `whole_amounts_under_the_name_of_a_currency_need_their_unit` and `a_time_is_not_taken_for_utc_if_its_file_names_another_zone`.

**The rest.** [The import now reconciles](../2027-01-10-imports-reconcile.md). A mapping must state its unit and its zone. The tests are `whole_pounds_are_not_stored_as_pence` and `a_mapping_must_state_the_zone_of_its_times`.
