---
state: fixed
---

# W7: `DO NOTHING` was rejected by a UNIQUE whose job was pending

**Found by** an independent test of writes.

**How it showed.** After `ADD UNIQUE` and before its job, a repeated row rejected the whole statement.

**Cause.** Validators enforce an unchecked rule once it has its index. The client looked only at checked rules.

**The fix.** Without a target, such a rule is an arbiter too. A job can fail and remove the rule without any `ENACT`, which would have brought [D1](2027-01-09-bug-D1-an-upsert-went-by-a-dropped-unique.md) back. So while the table has unchecked rules, the upsert also reports the jobs that have ended.

**Tests.** `governance: replanning::do_nothing_goes_by_a_unique_whose_job_is_pending_and_aborts_if_that_job_fails`.

**Cost.** The end of any job aborts such an upsert while it is open.
