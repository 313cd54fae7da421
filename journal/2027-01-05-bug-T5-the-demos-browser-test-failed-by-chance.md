# T5: The demo's browser test failed by chance

**How it showed.** `js/app/test/demo.test.ts` failed in about one run of five on a starved machine, waiting for "Server 3 lied".

**Cause.** The test was wrong. If the liar answers late, the client hedges, an honest server answers first, and no lie is ever heard. That is correct behaviour.

**Fix.** The test holds the honest servers' replies until the liar has replied, as `current.test.ts` does. Its assertions are unchanged.

**Review.** An independent review delayed the liar by 2.5 s. The old test then failed as reported, and the new one passed. Its assertions and limits are the same.
