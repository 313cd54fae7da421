---
state: fixed
---

# TD12: a filter missed numbers that a spreadsheet had respelt

**Found by** an independent test of imports.

**How it showed.** After a spreadsheet had saved the file, `[only]` with `"0.00"` left every gift out, and `[except]` with `"00123456"` stored transfers as gifts.

**Cause.** A quoted choice for a column that is not stored was compared only as text, so that the codes `1.10` and `1.1` stay two.

**Fix.** Whole numbers match by value, and so do codes of five or more digits. Any other field that is just what a spreadsheet leaves of a choice refuses the file, unless some field of the column keeps its zeros.
We first meant to refuse the line, but the field that settles the doubt may come later.

**Test.** `a_filter_heeds_a_number_that_a_spreadsheet_has_respelt`.

**Cost.** One more refusal, which a change of the mapping settles.
