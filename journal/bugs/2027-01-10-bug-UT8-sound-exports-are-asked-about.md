---
state: open
---

# UT8: two kinds of sound export are asked about

**Found by** an independent test that imported a charity's books as a treasurer would.

**How it shows.** The import stops with a question if the only row that overlaps was erased, or if a pending line with a balance has the last row's own day.

**Cause.** In both cases no stored row ties the export to the account. This was not traced further.

**A fix to try.** None has been designed. Exports that overlap by more rows avoid both.

**Test.** None.
