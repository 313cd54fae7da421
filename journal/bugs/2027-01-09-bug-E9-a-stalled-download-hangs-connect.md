# E9: one stalled download hangs every `connect`

**Found by** an independent test of browsers.

**How it showed.** With a timeout of 3 s, `connect` had not ended after 30 s, and nor did a second one.

**Cause.** `browser.ts` caches the downloads, which have no deadline.

**Not fixed.** There was no time to try. They need a deadline, after which they are forgotten.

**Test.** `connect ends by its timeout`, which is expected to fail.
