---
state: fixed
---

# V4: an answer that was saved after a new index did not verify

**Found by** an independent comparison of answers with PostgreSQL.

**How it showed.** `troth verify` refused a new home's first answer.

**Cause.** The scans depend on the indexes. The client planned by its old catalogue, and `troth verify` by the first reply's.

**The fix.** That of [D1](2027-01-09-bug-D1-an-upsert-went-by-a-dropped-unique.md).

**Tests.** `troth: old_catalogues::an_answer_that_a_new_home_saves_after_an_index_was_added_verifies`.

**Cost.** One more round trip if the scans change. Files that were saved so before still do not verify.
