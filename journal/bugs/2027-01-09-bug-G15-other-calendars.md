---
state: fixed
---

# G15: Years of other calendars were stored as ours

**Found by** a review of the known issues.

**How it showed.** `1447/09/15`, `2569-03-04`, and a cell with 2026 in a date's format were stored in 1447, 2569 and 1905.

**Cause.** Every year of four digits was accepted.

**Fix.** The years 1300 to 1499 and 2400 to 2699, and the days that the numbers 1990 to 2060 stand for, need `--gregorian`.

**Test.** `a_year_of_another_calendar_is_not_taken_for_ours` in `crates/import/src/reader/tests/values.rs`.

**Cost, and what is left.** Files that mean such dates need the option.
