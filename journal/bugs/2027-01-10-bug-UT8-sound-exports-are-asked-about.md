---
state: open
---

# UT8: a few sound exports are asked about or refused

**Found by** an independent test that imported a charity's books as a treasurer would.

**How it shows.** The import stops with a question if the only row that overlaps was erased, or if a pending line with a balance has the last row's own day.
A home with no balance is also asked about an overlap of one day. Four layouts are refused: an unsigned amount beside an untranslated direction, two columns of money, a shuffled day with an excepted line, and newest days first with the balance on each day's last line.

**Cause.** In the first two cases no stored row ties the export to the account. This was not traced further.

**A fix to try.** None has been designed. Exports that overlap by more rows avoid the questions.

**Test.** None.
