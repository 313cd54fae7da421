---
state: fixed
---

# DB2: After one reversal, a large fund's statement could not be saved

**Found by** an independent test of the app in Chromium, against real servers. No release had it.

**How it showed.** Without closed books, both kinds of file failed for 50,000 gifts and one reversal.

**Cause.** The join that gives `reversed_by` holds every row in memory.

**Fix.** A CSV file asks for the reversals first, and fills the column as the pages of that same height arrive. A proof covers only what its statement gives, so it tries the join. If that is too large, it proves the rows together with the later reversals, and says so.

**Test.** "a large fund with a reversal can be saved" in `js/app/test/open-books.test.ts`.

**Cost, and what is left.** Such a proof fetches its rows twice, and has no `reversed_by`.
