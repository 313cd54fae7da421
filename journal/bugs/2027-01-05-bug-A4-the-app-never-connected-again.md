---
state: fixed
---

# A4: The app never connected again after its worker had failed

**How it showed.** After a trap in the verifier's worker, no view was checked and no payment was sent until the page was reloaded.

**Cause.** The app connected once, and a failed worker fails every request for good.

**Fix.** A request that fails as `unsupported` makes the app connect again, and the usual retries then use the new worker.

**Test.** "a payment is sent although the verifier's worker has failed" in `js/app/test/faults.test.ts`.

**Cost.** A view that always traps starts a new worker at each retry.

**Review.** An independent review read the fix, followed each way in which the app calls the worker, and found no flaw. It ran the tests on a busy machine.
