---
state: fixed
---

# A3: `outstanding()` hid a write whose outcome was unknown

**How it showed.** After the worker had failed, the TypeScript package listed no outstanding writes, although one had been sent. With full storage, `write` gave `unknown` and no way to submit it again.

**Cause.** Every failure to read a stored transaction was taken for damage, and damaged ones were left out. An unknown outcome did not carry its bytes.
The Python and Kotlin bindings had a fault of the same class: a background thread took a write off the list once its outcome was proven, even if the caller was then cancelled and never heard it.

**Fix.** The list is whole, or the call throws. A damaged transaction is listed by its id with no bytes, and submitting it asks how that id ended.
An unknown outcome carries `signed`. The bindings take a write off the list on the caller's thread, as the call's last step, and Python does not yield between that and returning.

**Tests.** "under way when the worker failed" in `js/troth/test/worker.test.ts`, the last two of `writing.test.ts`, and `test_a_write_that_is_cancelled_once_it_has_ended_stays_outstanding`.

**Cost.** The bindings delete one small file on the caller's thread.

**Review.** An independent review found two gaps, and closed both. A damaged entry stayed `unknown` for good in TypeScript; it is now settled by its id and removed.
Kotlin threw away a proven outcome if it was cancelled during the last poll, when the write had already left the list. A call that has ended now returns its result, by a second change to the generated code.
`CancelOnWaking` in `Calls.kt` hits that instant on every run, and failed before.
