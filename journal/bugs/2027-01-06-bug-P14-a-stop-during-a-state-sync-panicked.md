---
state: fixed
---

# P14: a stop during a state sync could panic

**How it showed.** An independent tester of the operator's tools sent SIGTERM during 150 state syncs. Twice the server panicked with `there is no reactor running`. No data was harmed.

**The cause.** The download was dropped after the runtime had been left, and dropping a request in flight can make the HTTP library spawn a task. A mirror had the same fault in two places.

**The fix.** `until_stopped` in `host/run.rs` drops the work inside the runtime, in all three places. It costs nothing.

**The test.** `work_that_is_stopped_may_spawn_a_task_as_it_is_dropped`, in that file, tests the new function. The race itself is too rare for a test.

**Review.** An independent tester reran the first case, and none of 150 stops failed. With 2 failures in 150 before, that alone is weak evidence. The mirror's two places were only read.
