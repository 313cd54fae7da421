---
state: fixed
---

# A8: With full storage the app's whole message was a full stop

**How it showed.** *Record it* failed with the alert ".", so staff could not tell that the payment was not kept.

**Cause.** Chromium's `QuotaExceededError` has an empty message.

**Fix.** The app and the package say that the storage is full, and give the name of any other error that has no message. The sheet says that the entry was not recorded, and so does the view if the sheet was closed.

**Test.** "a phone whose storage is full" in `js/app/test/faults.test.ts`.

**Review.** An independent review read the fix, followed the error from the store to the screen, and found no flaw. It ran the tests on a busy machine.
