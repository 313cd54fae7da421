---
state: fixed
---

# B4: Without closed books, an entry's page hid its reversal from donors

**Found by** an independent test of the app in Chromium, against real servers.

**How it showed.** The page of a reversed payment said only "Recorded".

**Cause.** The page searched only for the staff of the entry's charity, on the guess that the search was costly.

**Fix.** It searches for everyone, with the code that marks statements.

**Test.** "an entry's page shows its reversal to a donor" in `js/app/test/reversals.test.ts`.

**Cost.** One query. The fund and the amount narrow it: a search for three amounts took 5.5 KB on 200,000 rows.
