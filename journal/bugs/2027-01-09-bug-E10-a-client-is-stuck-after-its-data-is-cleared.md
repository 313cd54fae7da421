---
state: fixed
---

# E10: a storage that was cleared during a request stopped a client for good

**Found by** an independent test of what lies between a phone and the validators.

**How it showed.** Every later request said that another tab kept the home locked.

**Cause.** Chromium closes the database and aborts no transaction, so the update never ended. Every later update waited behind it.

**Fix.** The closing of the database fails its unfinished transactions. Whatever the storage, later updates wait at most 20 s for a write of advice.

**Test.** The last test of `js/troth/test/interruptions.test.ts`.

**Cost.** None.
