---
state: fixed
---

# TD3: a column of zones was read only in the first 100 lines

**Found by** an independent test of imports.

**How it showed.** A British export from January says GMT until the end of March, and then BST. Every summer time was stored an hour late.

**Cause.** The check ran when the header was bound, on the sample of rows that finds the header.

**Fix.** The reader keeps the first row with each zone, and repeats the same check on those after the last row.

**Test.** `a_zone_is_noticed_however_late_the_summer_begins`.

**Cost.** More files need `--time-zone`. Where ids are made from values, that leads to TD17.
