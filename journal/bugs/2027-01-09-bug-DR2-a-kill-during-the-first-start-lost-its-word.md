# DR2: a kill during the first start lost its word

**Found by** an independent review of the restart rule, on real processes, before it was merged.

**How it showed.** The next start waited for `troth disk vouch`.

**Cause.** The word was erased before the first mark was written.

**Fix.** It is erased afterwards.

**Test.** None. The review ran its own case again.

**Cost.** None.
