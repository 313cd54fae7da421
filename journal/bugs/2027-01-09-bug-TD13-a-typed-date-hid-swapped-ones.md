---
state: fixed
---

# TD13: one typed date hid a half-converted column

**Found by** an independent test of imports.

**How it showed.** Eleven of November's 30 gifts were stored in other months.

**Cause.** A single cell with a date after the 12th ended the suspicion for the whole column.

**Fix.** Such cells end it only if they are over a third as many as the dates that are text.

**Test.** `a_typed_date_does_not_hide_a_half_converted_column`.

**Cost.** None is known. A sound column still passes, since swapping would scatter its dates.
