---
state: fixed
---

# BC8: A staff key with no name, or no time

**Found by** an independent test of the console in Chromium, against real servers.

**How it showed.** A key that was named with spaces passed for the member's own, and one that expired today had expired already.

**Cause.** The name was tested for truth, and the form checked neither field.

**Fix.** The console asks whether the name is NULL, and the form refuses both.

**Test.** "a staff key needs a name, and a day of expiry that has not begun" in `js/console/test/truthful.test.ts`.

**Cost, and what is left.** None.
