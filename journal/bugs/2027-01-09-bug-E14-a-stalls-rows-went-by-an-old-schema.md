---
state: fixed
---

# E14: the rows of a stall went by an old schema

**Found by** an independent test of what lies between a phone and the validators. A test of the clients added CB2.

**How it showed.** During a stall a new client's `SELECT *` lacked an added column. In CB2, an upsert showed the raw cells that it had read, such as 1250 for 12.50.

**Cause.** `stale_answer` did not plan again, and did not tell writes from queries.

**The fix.** It calls the check of [D1](2027-01-09-bug-D1-an-upsert-went-by-a-dropped-unique.md), and gives no rows if the scans then differ, or if it is a write.

**Tests.** `troth: old_catalogues::the_rows_of_a_stall_have_the_columns_of_its_height`.

**Cost.** Such a query gets only the height and the age.
