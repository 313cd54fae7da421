---
state: fixed
---

# BC1: Approvers did not see what an erasure reaches

**Found by** an independent test of the console in Chromium, against real servers.

**How it showed.** An erasure `WHERE party = 777` also emptied the present memo of a row that had been corrected to 778.

**Cause.** The words gave the condition, but not that any version may meet it.

**Fix.** The words state the rule. An open proposal also lists the rows that it reaches today, with those that no longer meet the condition first. The list is a warning and no part of the changes, so that those never change.

**Test.** "approvers read the rule of an erasure, and the rows that it then empties" in `js/console/test/truthful.test.ts`.

**Cost, and what is left.** One query for each erasure, which reads the whole table if no index fits. If it fails, the page says so and stays readable. The console's module of words grew from 612 to 641 KB, with the fix of BC6.
