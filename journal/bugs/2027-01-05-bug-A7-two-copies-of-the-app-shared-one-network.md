---
state: fixed
---

# A7: Two copies of the app on one host shared one network

**How it showed.** A copy of the app in a second folder showed the first folder's network as checked, although another `network.json` lay beside it.

**Cause.** The stored record's name did not include the folder. Likewise, a tab went on showing a network that another tab had replaced, and could write it back.

**Fix.** The record is named by its folder. A tab reloads when the stored network is no longer the one that it started with.

**Tests.** In `js/app/test/faults.test.ts`: "two copies of the app" and "a tab does not go on". `trust.test.ts` reads the record by its new name.

**Cost.** A phone that was set up before takes its network anew, once.

**Review.** An independent review read the fix, followed two folders and two tabs through a change of network, and found no flaw. It ran the tests on a busy machine.
