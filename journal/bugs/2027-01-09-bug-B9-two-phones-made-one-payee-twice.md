---
state: fixed
---

# B9: Two phones made one payee twice

**Found by** an independent test of the app in Chromium, against real servers.

**How it showed.** Two phones paid the new payee "Market Stall" while offline. The payments went to two payees, and the name was refused from then on.

**Cause.** Each phone drew the payee's number at random.

**Fix.** The number is a hash of the name without its case and spacing. Before it signs, a phone takes the spelling that the ledger has under that number. Payees that already share a name can be chosen from the list.

**Test.** "two phones that each name a new payee make one payee" in `js/app/test/open-books.test.ts`.

**Cost, and what is left.** Signing a new payee takes one more query. Two people with the very same name whom two offline phones add are one payee, as they would be online. A payee that SQL adds while a phone is offline can still get a second number.
