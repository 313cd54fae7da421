---
state: fixed
---

# BC7: A view's card cut its rows

**Found by** an independent test of the console in Chromium, against real servers.

**How it showed.** A view's file had 100 of its rows, and was called complete.

**Cause.** The card's link had `LIMIT 100`.

**Fix.** The links have no limit. The page already stops at 1,000 rows, and says so.

**Test.** "a view's card leads to all its rows" in `js/console/test/truthful.test.ts`.

**Cost, and what is left.** A card fetches up to ten times as many rows.
