---
state: fixed
---

# BC9: Two pieces of advice after an outage

**Found by** an independent test of the console in Chromium, against real servers.

**How it showed.** "Try again" stood above "do not repeat it yet".

**Cause.** The button's error kept its advice after the outcome was found.

**Fix.** Only the notice at the top advises, and the error points to it.

**Test.** "an approval that was sent in an outage gets one piece of advice" in `js/console/test/truthful.test.ts`.

**Cost, and what is left.** None.
