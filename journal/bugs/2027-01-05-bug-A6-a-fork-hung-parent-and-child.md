---
state: fixed
---

# A6: A fork hung both the parent and the child

**How it showed.** A Python program that started a process pool while a reply was being checked hung until the pool ended. A child's own calls never ended.

**Cause.** The home's lock was released by closing its file, which the child also had open. The child's calls went to a runtime whose threads do not survive a fork.

**Fix.** The lock is released explicitly. In the child, every call on a phone fails at once with a clear error, and inherited phones are never freed, since their locks may be held.
A child whose parent had only imported the module works as usual.

**Tests.** `a_forked_child_does_not_keep_the_lock` in `crates/client/src/native/home.rs`, and the class `Forking` in `crates/ffi/tests/test_process.py`.

**Review.** An independent review found that a child which awaited a call that its parent had begun hung for good. Such calls now fail in the child like any other.
`test_a_child_that_waits_for_a_call_of_its_parent_is_refused` failed before.
