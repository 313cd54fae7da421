---
state: fixed
---

# A10: Half of a Python transaction committed

**How it showed.** A credit's task was cancelled before it started, and `commit` saved the debit alone.

**Cause.** Rust counted a statement only once it was polled. It also never heard of one that was not awaited, or whose parameters Python or Kotlin could not convert.

**Fix.** Python counts each statement from the call of `run` until it succeeds, and a transaction with an unfinished one cannot be signed.
Kotlin's `run` abandons the transaction on any exception. Both use the new `Transaction.abandon`.

**Tests.** `test_so_does_one_that_never_reaches_the_library` in `crates/ffi/tests/test_python.py`, and the half of a surrogate pair in `Calls.kt`.

**Cost.** `scripts/build-bindings` changes the generated code. A task that is cancelled before it even calls `run` is still invisible to the library.

**Review.** An independent review found another way to commit half of a transaction, which is A14. It also confirmed that the rest of a transaction can be signed after a task was cancelled before it called `run`.
No line of such a task runs, so no library can tell it from a statement that was left out. `test_so_does_a_task_that_is_cancelled_before_it_calls_run` shows it, and is expected to fail.
