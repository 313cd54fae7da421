---
state: fixed
---

# B5: The warning that a followed fund cannot be checked kept vanishing

**Found by** an independent test of the app in Chromium, against real servers.

**How it showed.** With two of four servers paused, the warning showed for 11 of 70 seconds.

**Cause.** The app cleared it whenever a subscription started, which succeeds on a halted network.

**Fix.** It is cleared only when a poll proves a height that none had proven before.

**Test.** "the warning stays for as long as the network is halted" in `js/app/test/following.test.ts`.

**Cost.** The warning can stay about a second longer.

**What was tried.** The first test dropped every request, and passed without the fix, because a subscription cannot start then. The test now pauses two real servers.
