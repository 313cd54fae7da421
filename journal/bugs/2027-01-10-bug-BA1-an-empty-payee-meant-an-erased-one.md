---
state: fixed
---

# BA1: An empty payee meant an erased one

**Found by** an independent test of the app in Chromium, against real servers.

**How it showed.** Once a payee's name was erased, a payment with an empty payee was stored as paid to that person. With two erased payees it was refused.

**Cause.** The app read an erased name as an empty string, and looked the empty field up among the names.

**Fix.** An erased text has a type of its own, and only payees with a readable, non-blank name can be meant by one. [The design](../2027-01-10-an-erased-text-is-not-a-string.md) has the reasons.

**Test.** "a payment with no payee goes to nobody, however many names were erased" in `js/app/test/erasure.test.ts`.

**Cost, and what is left.** None beyond the design's.
