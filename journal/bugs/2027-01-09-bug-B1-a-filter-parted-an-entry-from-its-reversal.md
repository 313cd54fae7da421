---
state: fixed
---

# B1: A filter on amounts parted an entry from its reversal

**Found by** an independent test of the app in Chromium, against real servers.

**How it showed.** A gift of 50,000.00 was reversed, and one of 500.00 recorded. With "More than 100", My gifts showed a checked total of 50,500.00.

**Cause.** The filter compared the signed amount, and a reversal is negative.

**Fix.** The list, the totals and saved files compare sizes. Dates can part a pair too. The statement then says how much is taken back,
and also gives the totals with each reversal counted on its entry's date.

**Test.** `js/app/test/reversals.test.ts` has the case itself. It also checks 24 random filters on a seeded ledger against plain loops, with and without closed books.

**Cost.** In `troth measure --rows 200000`, the busiest fund's total over 1,000.00 grew from 3,165 to 3,589 bytes. A filter with dates reads the reversals
from its first day on, at about 50 bytes each. Past 512 of them, the page says how its totals count, and waits for a button.

**What was tried.** `abs(amount)` is the plain spelling, but the same total then took 1.9 MB. Ordering by it took 5.3 MB in place of 4 KB, so "largest first" still lists reversals last, and marks their entries.
The chart was not changed to count a reversal in its entry's month. No index has that date, so each view would read all of a fund's reversals, and a closed month's figures would change. Its caption says how it counts.

**A further fix.** The chart now counts a reversal in its entry's month. Summaries count a fund's reversals, so a fund with none costs one small query, and one with over 512 waits for a button. The test is "the chart counts each reversal in its entry's month".
