---
state: fixed
---

# C7: A locked home hung every request

**How it showed.** While a stopped process held the home's lock, `troth sql --timeout 2` waited as long as the lock was held. A tab that held IndexedDB did the same to the app.

**Cause.** Neither wait had a limit. Natively it also blocked the thread, and held the client's mutex.

**Fix.** `PhoneOn` gives up on the home at the request's deadline, on every device, with `Error::Home`. The native lock is polled between asynchronous sleeps, and opening a home does not wait for it.
The TypeScript package also bounds its waits for the outbox, and the app aborts a transaction on its own store after 20 s, so that what it calls "not recorded" is never paid.

**Tests.** `a_home_that_stays_locked_holds_no_request_past_its_timeout`, "while another tab keeps the storage" in `js/troth/test/worker.test.ts`, and the two with "another tab keeps" in `js/app/test/faults.test.ts`.

**Cost.** A contended lock is polled each millisecond. A visit to the home always gets a second, or a quarter of the timeout if that is more, so a lock that is taken just before the deadline makes a request end that much late.

**Rejected.** Polling with a blocking sleep makes overlapping requests wait one timeout after another.

**Review.** An independent review read the fix and ran its tests on a busy machine, where no request failed falsely as `storage`.
By the code, a page that is frozen past its deadline during a visit to its home may be told `storage` where `timeout` would be truer. It gets no answer either way.
