---
state: fixed
---

# G65: a sheet stayed open after Back

**Found by** a browser test that failed once in CI.

**How it showed.** After Back and a quick Forward, the form's sheet still covered its page. Back to the same page under another filter left any sheet open too, every time.

**Cause.** A sheet closed only because its page was unmounted. The app draws once for two navigations in one frame, and keeps a page mounted while only its filter changes.

**Fix.** Every sheet closes at each navigation. Typed text is kept as before.

**Test.** The test of typed text no longer waits between Back and Forward. "a form closes and keeps its text if the page is left and reached again before it is redrawn" in `typed-text.test.ts` and "Back closes a sheet although it changes only the filter" both fail without the fix, on any machine.

**Cost.** None.

**A wrong guess.** ac91557b took it for a fault of the test, and added a wait.
