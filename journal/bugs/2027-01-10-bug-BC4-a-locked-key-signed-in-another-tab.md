---
state: fixed
---

# BC4: A locked key signed in another tab

**Found by** an independent test of the console in Chromium, against real servers.

**How it showed.** After Lock or Forget, another tab still signed.

**Cause.** Each tab kept its unlocked key whatever the others did.

**Fix.** A lock is broadcast, and ends the key's session in the storage, which every signature checks. The broadcast covers a full storage, and the session covers a frozen tab. An idle tab locks only itself.

**Test.** "a key that is locked or forgotten in one tab signs in no other" in `js/console/test/truthful.test.ts`.

**Cost, and what is left.** None.
