---
state: partly fixed
---

# TB8: a lone `UPDATE` aborted for its `RETURNING`

**Found by** an independent test of the clients.

**How it showed.** Of eight updates of one row with `RETURNING budget > 0`, most aborted. With `RETURNING budget` all committed.

**Cause.** An error in `RETURNING` must stop the write, so the client tries it on the rows that it has read, and reports that read. It did so for every expression but a column.

**Fix.** It still tries them all, but reports the read only for one that could fail on other values. Upserts go by the same test.

**Test.** `answers: planned_writes::a_lone_write_aborts_for_its_returning_only_if_that_could_fail_on_the_changed_row`.

**Cost.** None.

**What is left.** Integer arithmetic can overflow, and most functions are not listed as safe, so those still count as a read. Leaving that out would widen [W8](2027-01-09-bug-W8-a-failed-returning-commits.md). The known issues list it under FA5.
