---
state: fixed
---

# TD8: Sound sheets were refused for their number formats

**Found by** an independent test of imports.

**How it showed.** An ods sheet that showed CR in place of a minus was refused. So were an xlsx format that began with `[<0]`, and the `£-` that the Accounting format writes for zero.

**Cause.** The fix of FB11 took the first section of a format for that of positive numbers, and in ods it looked at each cell alone.

**Fix.** A format whose first section is not for positive numbers marks nothing. Nor do an ods column's marks, if only its negative numbers show one of them in place of a minus. A dash beside a currency is zero.

**Test.** `an_accountants_format_does_not_make_a_sound_amount_bad`.

**Cost, and what is left.** An ods column that shows DR and has no negative number needs `--cr`. A dash with no currency stays refused, since it may mean that the value is unknown.
