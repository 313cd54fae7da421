---
state: fixed
---

# TD14: card statements were refused for a second column of currencies

**Found by** an independent test of imports.

**How it showed.** Statements in pounds were refused for `Foreign amount,Currency`, `Merchant currency` or `Fee currency`. 0bbf725c had read them.

**Cause.** A bare `Currency` was never tied to the amount before it, and of two columns the one with two currencies won.

**Fix.** It is now tied to it, and a merchant's or a fee's currency counts only where no other is named. `Transaction currency` beside `Billing currency` and one plain amount stays refused, since it may be that amount's.

**Test.** `a_card_statement_may_name_the_currencies_of_its_purchases`.

**Cost.** None is known.
