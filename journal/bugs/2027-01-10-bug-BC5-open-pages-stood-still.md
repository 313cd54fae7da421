---
state: fixed
---

# BC5: Open pages stood still

**Found by** an independent test of the console in Chromium, against real servers.

**How it showed.** Tables and queries kept an erased name or an old column, and an outage's error stayed.

**Cause.** Asking again was an option that these views did not pass.

**Fix.** Every view asks again. An answer whose question no longer fits the schema is dropped, and saving renews the screen.

**Test.** "open pages follow an erasure and a rename, and mark the erased value" in `js/console/test/truthful.test.ts`.

**Cost, and what is left.** A page in sight repeats its queries every 10 s, and spends at most a sixth of its time on an answer that succeeds.
