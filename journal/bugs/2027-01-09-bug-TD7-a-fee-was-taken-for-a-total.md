---
state: fixed
---

# TD7: a bank's fee was refused or left out as a total

**Found by** an independent test of imports.

**How it showed.** `TOTAL CHARGES TO 12 NOV 2026` was refused, which 0bbf725c had read. Under `--totals skip`, a fee that equalled the last one was left out, and so was `Total Energies` in category 8 below the categories 1 and 7.

**Cause.** A date may follow a label, and any one number that was a sum was enough.

**Fix.** That name of a fee is no label. A whole line whose label could be a payee is left out only if all its numbers are sums, and not just one payment again. Otherwise it is refused.

**Test.** `a_payment_that_is_named_total_is_not_left_out_for_a_chance_sum`.

**Cost.** A few true totals now need `[except]`.
