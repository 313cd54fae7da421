---
state: fixed
---

# DF4: A total was stored because its reference was filled

**Found by** an independent test of the latest fixes. No release had it.

**How it showed.** `T5,31/03/2026,Total,72.75` and `BAL,01/03/2026,Brought forward,500.00` were stored. So were totals whose reference was made of the account's number, the date and the amount.

**Cause.** The fix for DB5 took a line with a reference for data, with a list of exceptions.

**Fix.** It is the other way round. Only a dated line with a numbered reference and a name that a payment can have is data. Any other is judged as if it had no reference, but is never left out. A cell that a neighbouring line shares does not make a reference of several cells the line's own.

**Test.** `a_total_or_a_balance_is_not_stored_for_having_its_reference_filled`.

**Cost, and what is left.** A numbered `Previous balance`, or a numbered `Total` that holds no sum, is stored. To refuse those would refuse DB5's payments.
