---
state: fixed
---

# B6: My gifts showed one donor's number above another's gifts

**Found by** an independent test of the app in Chromium, against real servers.

**How it showed.** Find donor 42, type 43 and reload. The box said 43 above 42's total, and 42 appeared nowhere.

**Cause.** The box keeps unsent text, and was the only place that named the donor.

**Fix.** The checked answer names its donor. The typed text is still kept.

**Test.** "gifts name their donor" in `js/app/test/typed-text.test.ts`.

**Cost.** One line of the screen.
