---
state: partly fixed
---

# KN16: erased text stayed public in `troth_jobs.detail`

**Found by** reading, and then reproduced under rules 4 by the test below.

**How it showed.** `ADD UNIQUE` failed at a duplicate name. After that name was erased, the job's row still quoted it.

**Cause.** A job kept the text so that members could find the row, and erasure never looked there.

**Fix.** Under rules 5 the reason withholds text outside the primary key, and the job records that key. `troth job run` reads the row, and prints the same message as before.

**Tests.** `a_failed_job_keeps_no_text_that_an_erasure_would_miss`.

**What is left.** Text that a job stored under rules 2 to 4 stays. A new version of the row would leave the old one in the history. Rewriting it in place would break every state sync and update of a backup across the vote, since those learn of rewrites only from the marks of an erasable column and `troth_erasures`. The way to try is to make `detail` such a column, which needs system tables to take roles, and a check for room in the catalogue when a change of rules falls due.
