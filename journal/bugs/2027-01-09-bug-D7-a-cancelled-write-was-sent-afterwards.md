---
state: fixed
---

# D7: the bindings sent a write after its cancellation had returned

**How it showed.** An independent test of the SDKs timed writes out, found nothing outstanding, and paid again. 87 of 160 invoices were paid twice.

**Cause.** Cancelling only asks a task to abort. `submit` checked, kept and began to send the transaction within one poll, which went on.

**The fix.** The step that checks and keeps it now holds a lock, which cancelling takes too. Once a cancellation has returned, the transaction is in the outbox or will never be sent. That holds for Python and Kotlin, and for every process that shares the home.

**Tests.** `test_no_write_becomes_outstanding_after_its_cancellation_has_returned`, in `crates/ffi/tests/test_python.py`.

**Cost.** A cancellation at that moment blocks its thread for the check of one signature and two syncs.

**Wrong guesses.** A first version ran the step and the sending as two calls. Sending then waited for the caller's event loop. Having `outstanding` wait for such tasks would have covered only one process.
