---
state: fixed
---

# BA7: A donation passed for a reversal

**Found by** an independent test of the app in Chromium, against real servers.

**How it showed.** A donation with the memo "Reversal of entry N" hid the button that reverses N.

**Cause.** The phone compared only the memos of its own entries.

**Fix.** It also asks for a negative amount, and goes by `reverses` where there is one.

**Test.** "a donation whose memo reads like a reversal's reverses nothing" in `js/app/test/second-thoughts.test.ts`.

**Cost, and what is left.** None.
