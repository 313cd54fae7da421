---
state: fixed
---

# TB7: a locked home ended `troth watch`

**Found by** an independent test of the clients.

**How it showed.** Another client of the same home was paused for longer than the watcher's timeout. The watcher printed `refused` among its changes, and exited with 5.

**Cause.** It tried again only after errors of the network. A lock that was not got in time counted as a damaged home.

**Fix.** It now waits that out too, and an answer that has grown too old during a pause of its own. A home that is damaged, or of a newer release, still ends it. The SDKs' iterators throw for any error and can be resumed, so they needed no change.

**Test.** `troth: watch::a_watcher_outlasts_a_process_that_keeps_its_home_locked`. The answer that grows too old was found by reading, and has no test.

**Cost.** None.
