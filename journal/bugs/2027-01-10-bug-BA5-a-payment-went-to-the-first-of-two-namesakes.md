---
state: fixed
---

# BA5: A payment went to the first of two namesakes

**Found by** an independent test of the app in Chromium, against real servers.

**How it showed.** A payment to a new payee, made offline, went to the first of two payees who had taken that name meanwhile.

**Cause.** Signing took the first match.

**Fix.** The phone refuses the entry, and its form then has staff choose.

**Test.** "a new payee's name that two payees have taken meanwhile is asked about" in `js/app/test/second-thoughts.test.ts`.

**Cost, and what is left.** None.
