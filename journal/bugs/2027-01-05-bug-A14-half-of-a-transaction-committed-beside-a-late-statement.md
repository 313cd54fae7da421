---
state: fixed
---

# A14: Half of a transaction committed while a task was giving it a statement

**How it showed.** In the review of A10, a Python program ran a debit, started a task for the credit, and called `commit` without waiting for that task. The debit committed, and the credit was told that the transaction had ended.

**Cause.** The bindings looked for unfinished statements only before they signed. The TypeScript package looks afterwards too.

**Fix.** Rust looks again once it has signed, and drops the signature if a statement has come. Python first yields once, so that a task which is ready to start gets to call `run`.

**Tests.** `test_so_does_one_in_a_task_that_was_not_awaited` and `test_so_does_one_that_comes_while_it_is_being_signed` in `crates/ffi/tests/test_python.py`. Both failed without the fix.

**What is left.** A statement that comes only after the signing is refused, and the rest commits, as in any database.
