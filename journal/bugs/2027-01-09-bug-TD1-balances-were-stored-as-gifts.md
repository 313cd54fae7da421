---
state: fixed
---

# TD1: balances with other English labels were stored as gifts

**Found by** an independent test of imports.

**How it showed.** `BALANCE FORWARD`, `Opening balance b/f` and 16 other labels became donations, with exit code 0.

**Cause.** The labels were a closed list of phrases. An opening balance was also in none of the sums, so a closing figure that included it held no sum.

**Fix.** A label is now put together from its parts: opening or closing, the kind of account, the word for a balance, forward, and from where. One more sum includes the opening balance.
We did not take any field made of such words for a balance, since `New Balance` sells shoes and `Balance of grant` is a payment.

**Test.** `a_balance_is_no_gift_however_its_words_are_put_together`.

**Cost.** A payment to `New Balance` on the first or last line of an export needs `--totals keep`. Other wordings can still pass, which is U9.
