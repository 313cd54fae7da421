---
state: fixed
---

# G20: a lost race for an id passed for a failed guard

**Found by** a review during the work on the fuzzer.

**How it showed.** Another transaction of the same block took the id that an `INSERT` had returned, and deleted its row. The command and the SDKs reported a rejection, which programs take for final.

**Cause.** Only the proxy marked the guards that check such ids, and so only it could tell them from an `ASSERT`.

**The fix.** The planner marks them, by `Guard::of_count`, and the light client reports their failure as an abort. So `transact` tries again. The proxy's own code for this is gone.

**Tests.** `answers: planned_writes::an_id_that_is_taken_without_a_trace`, and `troth: meaning::a_guard_on_a_foreseen_count_fails_as_a_conflict`.

**Cost.** Each such guard is a few bytes longer. The row in `troth_receipts` still says `rejected`, since the rules have not changed.
