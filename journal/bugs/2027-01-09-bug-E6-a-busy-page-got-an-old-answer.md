---
state: fixed
---

# E6: a busy page got an answer over `maxAnswerAgeMs`

**Found by** an independent test of what lies between a phone and the validators.

**How it showed.** With a limit of 2 s, an answer had a true age of 6 s.

**Cause.** JavaScript added its delays after the core had checked the limit.

**The fix.** The core passes the limit on, and `reading.ts` checks it again.

**Tests.** `js/troth`: `reading.test.ts`.

**Cost.** None.
