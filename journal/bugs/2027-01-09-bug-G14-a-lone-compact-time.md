---
state: fixed
---

# G14: A lone date without separators was taken for unix seconds

**Found by** a review of the known issues.

**How it showed.** `1403261230` was stored as 20 June 2014.

**Cause.** A column was doubted only with six such dates, or one after 2033.

**Fix.** One that as unix seconds is before September 2020 is doubted too.

**Test.** `a_lone_date_without_separators_is_not_taken_for_a_unix_time_of_long_ago` in `crates/import/src/reader/tests/values.rs`.

**Cost, and what is left.** This is a partial fix. Up to a quarter of the unix times of our own days fit such a form, so to doubt them would refuse ordinary short files. `a_lone_date_without_separators_is_never_taken_for_a_unix_time` is expected to fail.

**A further fix.** Two different dates that fit one form are now enough, since two unix times of different days seldom both fit. The test is `two_dates_without_separators_are_not_taken_for_unix_times`.

**The rest.** [The import now reconciles](../2027-01-10-imports-reconcile.md). A mapping must state `unix-seconds` if its numbers could be dates. With no mapping, the documented default stands. The test is `a_mapping_must_say_whether_a_lone_date_without_separators_is_a_unix_time`.
