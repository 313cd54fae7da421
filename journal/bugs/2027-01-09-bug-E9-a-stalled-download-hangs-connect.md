---
state: fixed
---

# E9: a stalled download hung `connect`

**Found by** an independent test of what lies between a phone and the validators.

**How it showed.** If the download of the core or of the worker stalled, `connect` never ended. Nor did any later one on that page.

**Cause.** The page kept the promises of those downloads, and they had no deadline.

**Fix.** `connect` fails as a timeout once nothing has arrived for its timeout, or for 4 s if that is longer. It then ends the downloads, and the next call begins afresh. A fixed deadline would have shut out links that are merely slow.

**Test.** `js/troth/test/interruptions.test.ts`.

**Cost.** The page reads a copy of each download to see its progress. Chromium holds a second request for `worker.js` behind a stalled one for a while, so a `connect` that follows at once can time out too.

**Wrong guess.** Returning the worker's engine from an `async` function hung every `connect`. It is a proxy with every method, and so it had a `then`.
