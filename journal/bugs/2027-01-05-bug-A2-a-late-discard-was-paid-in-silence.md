---
state: fixed
---

# A2: A payment that was discarded too late was paid in silence

**How it showed.** *Discard* was tapped just as the link returned. The payment was saved, and nothing said that the tap had failed.

**Cause.** A discard applied only to the step of the slip that the screen showed, and otherwise did nothing.

**Fix.** The wish now belongs to the slip. A draft is deleted, whatever its step. A slip that has been signed may have been sent, so it is marked as unwanted in the store.
It then says that the discard came too late, in every tab and after a reload. If its signature expires, it is dropped and not signed again.

**Tests.** In `js/app/test/faults.test.ts`: "discarded just as it is signed" and "discarded too late is not signed again".

**Cost.** A slip has one more field. The race itself cannot be closed, since another tab may already have sent the bytes.

**Review.** An independent review found that with localStorage full, a draft was still paid in silence if its tab closed as *Discard* was tapped. The wish then had nowhere to go at once.
It now goes into a cookie, until the store has it. The app's host may see that cookie, which holds only the entry's id. "with localStorage full" in `faults.test.ts` failed before.
