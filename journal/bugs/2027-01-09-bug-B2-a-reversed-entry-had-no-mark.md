---
state: fixed
---

# B2: A reversed entry had no mark in a statement or a saved file

**Found by** an independent test of the app in Chromium, against real servers.

**How it showed.** A payment of March was reversed later. In March's statement and CSV file it looked like any other.

**Cause.** Only an entry's own page looked for its reversal.

**Fix.** `reversals.ts` finds the reversals of any list of entries. Statements and the staff's list tag them "Reversed". A saved file joins each entry to its reversal,
so the column `reversed_by` is in the CSV file and is covered by the saved proof.

**Test.** "an entry that was reversed in a later month is marked" in `js/app/test/reversals.test.ts`, and "the staff's own list marks" in `corrections.test.ts`.

**Cost.** A list waits for one more query. Under closed books, the proof of 39,999 rows with 399 reversals grew from 0.9 to 1.1 MiB.
Without them the join is a compound query, which holds its rows in memory, so it is made only if there is a reversal to find.

**What is left.** Without closed books, a negative entry whose memo does not name an entry cannot be paired with one.
