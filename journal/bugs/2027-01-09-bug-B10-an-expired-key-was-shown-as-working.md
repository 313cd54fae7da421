---
state: fixed
---

# B10: An expired key was shown as working

**Found by** an independent test of the app in Chromium, against real servers.

**How it showed.** After `ALTER KEY ... VALID UNTIL` a past date, the staff's page and the charity's both said that the key "writes for charity 9".

**Cause.** They read `troth_keys`, but not `troth_key_scopes`.

**Fix.** Both read the scope at the same height, and compare its expiry with the proven time. They also state a coming expiry, a share of storage, and a scope that allows no entries.
Staff can still record, and send an entry again once the key is extended.

**Test.** `js/app/test/scopes.test.ts`. An older test there waited for the false sentence, and now waits for the true one.

**Cost.** One more query on each page.

**What is left.** The pages state a key's share of storage, but not whether it is used up at present.
